package dev.troupe.log.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.time.Silences;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogReply;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class QuorumReadTest {
  private static final NodeId SLOW = new NodeId("slow", 1);
  private static final NodeId QUICK = new NodeId("quick", 1);

  private final ManualHost host = new ManualHost();
  private final Questions questions =
      new Questions(host, new dev.troupe.cluster.protocol.HedgeBudget(), new Silences());
  private int results;

  @Test
  void aSlowSeatsOpenQuestionDoesNotKeepWhatWasRead() {
    startARead();
    host.runTimers();
    WeakReference<LogReply> read = replyFrom(QUICK);
    assertThat(results).isOne();

    System.gc();

    assertThat(read.get()).isNull();
    assertThat(questions.owedBy(SLOW)).isOne();
    replyFrom(SLOW);
    assertThat(results).isOne();
  }

  /** As in {@link Reads}, the goal leads to the future that has the result. */
  private void startARead() {
    var result = new CompletableFuture<Map<NodeId, LogReply.Named>>();
    var goal =
        new QuorumRead.Goal<LogReply.Named>(
            replies -> !replies.isEmpty(),
            _ -> false,
            replies -> {
              results++;
              result.complete(replies);
            });
    var seats =
        List.of(
            new Roster.Seat(SLOW, "a", 1, false, false),
            new Roster.Seat(QUICK, "b", 1, false, false));
    var roster = new Roster(1, seats, 2, 2, 0, 0, 2);
    Bytes none = Bytes.copyOf(new byte[0]);
    var names = new LogQuestion.Names(none, none, false);
    new QuorumRead<>(host, questions, 0, roster, names, LogReply.Named.class, goal).start();
  }

  private WeakReference<LogReply> replyFrom(NodeId seat) {
    var reply = new LogReply.Named(List.of(), Optional.empty());
    long id = Objects.requireNonNull(host.asked.get(seat));
    questions.onReplied(seat, new LogMessage.Replied(id, reply));
    return new WeakReference<>(reply);
  }

  /** Its clock stands still, so no question is given up. */
  private static final class ManualHost implements Host<LogMessage> {
    final Map<NodeId, Long> asked = new LinkedHashMap<>();
    private final List<Runnable> timers = new ArrayList<>();

    void runTimers() {
      List<Runnable> due = List.copyOf(timers);
      timers.clear();
      due.forEach(Runnable::run);
    }

    @Override
    public Member self() {
      return new Member(SLOW, new Address("slow", 1), "zone");
    }

    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public boolean send(NodeId to, Lane lane, LogMessage message) {
      asked.put(to, ((LogMessage.Asked) message).id());
      return true;
    }

    @Override
    public Scheduled schedule(Duration delay, Runnable task) {
      timers.add(task);
      return () -> timers.remove(task);
    }

    @Override
    public RandomGenerator random() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long backlog(NodeId to, Lane lane) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void dial(Address address) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <T> void offload(Callable<T> work, Consumer<T> done, Consumer<Exception> failed) {
      throw new UnsupportedOperationException();
    }
  }
}
