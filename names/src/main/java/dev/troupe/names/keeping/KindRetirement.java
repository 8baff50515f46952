package dev.troupe.names.keeping;

import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Stops every kept process of a kind that no node hosts, a few shards at a time. It takes their
 * names from the ledger, which outlives the replicas' memory, and from every seat, which also knows
 * the names that have no start on disk.
 */
public final class KindRetirement {
  private static final int SHARDS_AT_ONCE = 8;

  private final EntityHost entityHost;
  private final EntityLocator locator;
  private final NamesRpc rpc;
  private final String kind;
  private final Consumer<Optional<String>> then;
  private int begun;
  private int finished;
  private boolean isOver;

  private KindRetirement(
      EntityHost entityHost, EntityLocator locator, String kind, Consumer<Optional<String>> then) {
    this.entityHost = entityHost;
    this.locator = locator;
    this.kind = kind;
    this.then = then;
    rpc = entityHost.rpc;
  }

  /** {@code then} runs once all are stopped, or is told of the first problem. */
  public static void begin(
      EntityHost entityHost, EntityLocator locator, String kind, Consumer<Optional<String>> then) {
    var retirement = new KindRetirement(entityHost, locator, kind, then);
    for (int count = 0; count < SHARDS_AT_ONCE; count++) {
      retirement.takeNextShard();
    }
  }

  private void takeNextShard() {
    if (!rpc.hasView()) {
      fail("this node has not joined a cluster yet");
    } else if (finished == rpc.view().groups().size()) {
      end(Optional.empty());
    } else if (!isOver && begun < rpc.view().groups().size()) {
      int shard = begun++;
      entityHost.ledgerClient.list(
          shard,
          listed ->
              listed.ifPresentOrElse(
                  started -> onListed(shard, started), () -> fail("shared state cannot be read")));
    }
  }

  private void onListed(int shard, List<String> started) {
    Set<String> names = new TreeSet<>();
    started.stream().filter(name -> Keys.kind(name).equals(kind)).forEach(names::add);
    askSeats(shard, rpc.view().group(shard).seats().iterator(), names);
  }

  private void askSeats(int shard, Iterator<String> seats, Set<String> names) {
    if (seats.hasNext()) {
      askSeat(seats.next(), shard, "", names, () -> askSeats(shard, seats, names));
    } else if (entityHost.hostSelector.mayBeOffered(kind)) {
      fail("some node still hosts it, or is out of reach");
    } else {
      stop(names);
    }
  }

  private void askSeat(String seat, int shard, String after, Set<String> names, Runnable next) {
    if (!(rpc.reachable(seat) instanceof NodeId replica)) {
      fail("node " + seat + " is out of reach");
      return;
    }
    rpc.ask(
        replica,
        false,
        new NamesQuestion.ListKind(shard, kind, after),
        answer -> {
          if (!(answer instanceof NamesAnswer.Listed(List<String> page))) {
            fail("node " + seat + " is out of reach, or not ready");
          } else if (page.isEmpty()) {
            next.run();
          } else {
            names.addAll(page);
            askSeat(seat, shard, page.getLast(), names, next);
          }
        });
  }

  private void stop(Set<String> names) {
    if (names.isEmpty()) {
      onShardFinished();
    }
    for (String name : List.copyOf(names)) {
      locator.stop(
          name,
          stopped -> {
            if (stopped.isEmpty()) {
              fail("the stop of '" + Keys.id(name) + "' was not confirmed");
            } else if (names.remove(name) && names.isEmpty()) {
              onShardFinished();
            }
          });
    }
  }

  private void onShardFinished() {
    finished++;
    takeNextShard();
  }

  private void fail(String problem) {
    end(Optional.of("The kind '%s' was not retired: %s. Try again later".formatted(kind, problem)));
  }

  private void end(Optional<String> problem) {
    if (!isOver) {
      isOver = true;
      then.accept(problem);
    }
  }
}
