package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.LogQuestion.Returned;
import dev.troupe.log.wire.LogReply;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Gives a shard whose loss is on record what this node still has of it, from a seat that was given
 * up. Every seat gets the heads, and the homes get the blocks that they lack.
 *
 * <p><b>Invariant:</b> the seats take that only until the loss is accepted. No log of the shard is
 * opened or read before then, so nobody has seen a head that this replaces.
 */
public final class ReturnedShards {
  private static final int SHARDS_AT_ONCE = 8;
  private static final int NAMES_A_PAGE = 256;
  private static final int BYTES_A_PAGE = 256 << 10;
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  private final Host<?> host;
  private final LogSeats seats;
  private final StorePipeline store;
  private final Questions questions;

  /** For each shard, the last loss after which all seats have got what this node has. */
  private final Map<Integer, Long> returnedFor = new HashMap<>();

  private final BitSet running = new BitSet();

  /** Those of which it has found something, and has yet to return all. */
  private final BitSet found = new BitSet();

  private volatile boolean isReturning;

  public ReturnedShards(Host<?> host, LogSeats seats, StorePipeline store, Questions questions) {
    this.host = host;
    this.seats = seats;
    this.store = store;
    this.questions = questions;
  }

  /** Whether a loss that is accepted now would be larger than it need be. Thread-safe. */
  public boolean isReturning() {
    return isReturning;
  }

  /** The seats must know of it already. */
  public void onView() {
    startMore();
  }

  private boolean isDue(int shard) {
    return seats.mustReturn(shard)
        && returnedFor.getOrDefault(shard, 0L) != seats.roster(shard).lostIn();
  }

  private void startMore() {
    for (int shard = 0; shard < seats.shards(); shard++) {
      if (!isDue(shard)) {
        found.clear(shard);
      } else if (!running.get(shard) && running.cardinality() < SHARDS_AT_ONCE) {
        running.set(shard);
        new Attempt(shard, seats.roster(shard)).readAbove(Bytes.EMPTY);
      }
    }
    isReturning = !found.isEmpty() || (isReturning && !running.isEmpty());
  }

  /** A log of which the homes may lack the blocks above an offset. */
  private record Lacking(SeatEntry entry, long after) {}

  private final class Attempt {
    private final int shard;
    private final Roster roster;
    private final Deque<Lacking> lacking = new ArrayDeque<>();

    Attempt(int shard, Roster roster) {
      this.shard = shard;
      this.roster = roster;
    }

    void readAbove(Bytes after) {
      onDisk(entries -> pageAbove(entries, after), this::onPage);
    }

    private List<SeatEntry> pageAbove(Entries entries, Bytes after) {
      List<SeatEntry> page = new ArrayList<>();
      long[] bytes = {0};
      entries.scan(
          shard,
          after,
          entry -> {
            page.add(entry);
            bytes[0] += entry.weight();
            return page.size() < NAMES_A_PAGE && bytes[0] < BYTES_A_PAGE;
          });
      return page;
    }

    private void onPage(List<SeatEntry> page) {
      if (page.isEmpty()) {
        returnedFor.put(shard, roster.lostIn());
        end();
        return;
      }
      found.set(shard);
      isReturning = true;
      ask(
          roster.seats(),
          new Returned(page, List.of(), false),
          whole -> {
            for (int i = 0; i < whole.length; i++) {
              if (whole[i] != Long.MAX_VALUE) {
                lacking.add(new Lacking(page.get(i), whole[i]));
              }
            }
            sendBlocks(page.getLast().name());
          });
    }

    private void sendBlocks(Bytes endOfPage) {
      if (!(lacking.poll() instanceof Lacking(SeatEntry entry, long after))) {
        readAbove(endOfPage);
        return;
      }
      Consumer<List<Block>> send =
          blocks -> {
            if (!blocks.isEmpty()) {
              lacking.addFirst(new Lacking(entry, blocks.getLast().last()));
            }
            var returned = new Returned(List.of(entry), blocks, blocks.isEmpty());
            ask(roster.homes(), returned, _ -> sendBlocks(endOfPage));
          };
      onDisk(entries -> entries.returns().filedAbove(shard, entry.name(), after), send);
    }

    /** {@code then} gets the least of their answers for each entry. */
    private void ask(List<Roster.Seat> some, Returned returned, Consumer<long[]> then) {
      var least = new long[returned.entries().size()];
      Arrays.fill(least, Long.MAX_VALUE);
      List<Roster.Seat> asked = some.stream().filter(it -> !it.declared()).toList();
      List<LogReply> replies = new ArrayList<>();
      Consumer<LogReply> onReply =
          reply -> {
            replies.add(reply);
            if (reply instanceof LogReply.Whole(List<Long> through)) {
              Arrays.setAll(least, it -> Math.min(least[it], through.get(it)));
            }
            if (replies.size() < asked.size()) {
              return;
            }
            if (replies.stream().allMatch(LogReply.Whole.class::isInstance)) {
              then.accept(least);
            } else {
              giveUp();
            }
          };
      asked.forEach(
          seat -> questions.ask(seat.node(), shard, roster.number(), returned, false, onReply));
      if (asked.isEmpty()) {
        giveUp();
      }
    }

    private <T> void onDisk(Function<Entries, T> job, Consumer<T> then) {
      store.rows().submit(shard, JobPriority.REPAIR, job, then, this::giveUp);
    }

    private void giveUp() {
      host.schedule(BETWEEN_TRIES, this::end);
    }

    private void end() {
      running.clear(shard);
      startMore();
    }
  }
}
