package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Factory;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells a session that its client holds up from one that a busy node leaves waiting. Neither can
 * answer its user, so another process of its node looks whether it is inside a call of its client.
 * Thread-safe.
 */
final class Blockages {
  /** The user is sent {@link UserMessage.Blocked} if the session's client holds it up. */
  record Inquiry(Pid<SessionMessage> session, Pid<UserMessage> user) {}

  private static final Factory<Inquiry, Boolean> LOOK =
      new Factory<>("chat/blockage", Inquiry.class, Boolean.class);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int FIRST_SWEEP = 1024;

  private final Node node;
  private final Map<Pid<?>, AtomicBoolean> isInClient = new ConcurrentHashMap<>();
  private volatile int nextSweep = FIRST_SWEEP;

  Blockages(Node node) {
    this.node = node;
  }

  void serve() {
    node.cluster().define(LOOK, inquiry -> new Look(this, inquiry));
  }

  /** A session that is killed cannot remove itself, so the dead are swept out now and then. */
  void add(Pid<SessionMessage> session, AtomicBoolean flag) {
    isInClient.put(session, flag);
    if (isInClient.size() >= nextSweep) {
      nextSweep = Integer.MAX_VALUE;
      isInClient.keySet().removeIf(each -> !node.isAlive(each));
      nextSweep = FIRST_SWEEP + 2 * isInClient.size();
    }
  }

  void remove(Pid<SessionMessage> session) {
    isInClient.remove(session);
  }

  /** The question may be lost, so ask again for as long as the session is behind. */
  void inquire(Pid<SessionMessage> session, Pid<UserMessage> user) {
    var _ =
        node.cluster().launch(session.node().name(), LOOK, new Inquiry(session, user), PATIENCE);
  }

  private record Look(Blockages here, Inquiry inquiry) implements Behavior<Boolean> {
    @Override
    public void onStart(Context<Boolean> self) {
      self.pid().send(true);
    }

    @Override
    public void onMessage(Context<Boolean> self, Boolean start) {
      if (here.isInClient.get(inquiry.session()) instanceof AtomicBoolean flag && flag.get()) {
        inquiry.user().send(new UserMessage.Blocked(inquiry.session()));
      }
      self.stop();
    }
  }
}
