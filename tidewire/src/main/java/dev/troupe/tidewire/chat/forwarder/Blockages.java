package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.SessionMessage;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells a session that its client holds up from one that a busy node leaves waiting. Neither can
 * answer its forwarder, so another process looks whether it stays inside calls of its client.
 * Thread-safe.
 */
public final class Blockages {
  /** The forwarder is sent {@link ForwarderMessage.Blocked} if the session's client holds it up. */
  private record Inquiry(Pid<SessionMessage> session, Pid<ForwarderMessage> forwarder) {}

  /** They span a second. One stall of the whole node can mislead only one of them. */
  private static final int LOOKS = 5;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
  private static final int MOST_CALLS_OF_A_SLOW_CLIENT = 100;

  private final Node node;

  private final Function<Pid<SessionMessage>, @Nullable AtomicInteger> edgesOf;

  /** {@code edgesOf} gives a session's {@code WatchedClient.edges}, unless it has ended. */
  public Blockages(Node node, Function<Pid<SessionMessage>, @Nullable AtomicInteger> edgesOf) {
    this.node = node;
    this.edgesOf = edgesOf;
  }

  void inquire(Pid<SessionMessage> session, Pid<ForwarderMessage> forwarder) {
    node.spawn(new Look(this, new Inquiry(session, forwarder)));
  }

  /** A quick client that is catching up is nearly always in a call too, but it gets on. */
  private static final class Look implements Behavior<Boolean> {
    private final Inquiry inquiry;
    private final AtomicInteger edges;
    private final int atFirst;
    private int looks;

    Look(Blockages here, Inquiry inquiry) {
      this.inquiry = inquiry;
      edges =
          Objects.requireNonNullElseGet(here.edgesOf.apply(inquiry.session()), AtomicInteger::new);
      atFirst = edges.get();
    }

    @Override
    public void onStart(Context<Boolean> self) {
      self.pid().send(true);
    }

    @Override
    public void onMessage(Context<Boolean> self, Boolean look) {
      int now = edges.get();
      if (now % 2 == 0 || (now - atFirst) / 2 > MOST_CALLS_OF_A_SLOW_CLIENT) {
        self.stop();
      } else if (++looks < LOOKS) {
        self.sendAfter(BETWEEN_LOOKS, true);
      } else {
        inquiry.forwarder().send(new ForwarderMessage.Blocked(inquiry.session()));
        self.stop();
      }
    }
  }
}
