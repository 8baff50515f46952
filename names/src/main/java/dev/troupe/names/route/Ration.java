package dev.troupe.names.route;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.runtime.AnyPid;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * How fast one lobby may hand its messages to the holder that it has found. Every node may have a
 * backlog for that holder, and all of them find it at about the same time.
 *
 * <p>Invariant: beyond its first message, each node sends on trust only its share of a quarter of
 * the mailbox. After that it sends only its share of the room that the holder reports. But a holder
 * that reports none for a long time gets all, as an overdraft of its mailbox.
 *
 * <p>An offer was accepted before anything was known of the holder's node. So it also waits while
 * that is too full for it, and after the same long time it is dropped, and not forced on the node.
 *
 * <p>Whatever the room, a congested stream gets only one slice for each turn that it gives. A burst
 * that waited there for 4 s would end it. A turn is used at once or not at all, or many lobbies
 * could save theirs for one burst. Only light or offered messages have a first slice free.
 */
final class Ration {
  private static final long SHORTEST_PAUSE = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_PAUSE = Duration.ofMillis(20).toNanos();

  /** Thousands of lobbies may wait for one full node, and each asks it after every pause. */
  private static final long LONGEST_PAUSE_FOR_A_NODE = Duration.ofMillis(200).toNanos();

  /** As long as messages wait for the successor of a holder that moves meanwhile. */
  private static final long LATELY = Duration.ofSeconds(10).toNanos();

  /** As long as a process may take to finish its work. */
  private static final long LONGEST_STALL = Duration.ofSeconds(30).toNanos();

  /** This leaves a closing node the time to find a {@link Courier}. */
  private static final long NEARLY_LONGEST_STALL = Duration.ofSeconds(25).toNanos();

  /** What one lobby adds to a congested stream in one turn. */
  static final long SLICE_BYTES = 256 << 10;

  private static final int LIGHT_BYTES = 4 << 10;

  final Binding binding;

  private final Router router;
  private final Routes routes;
  private final String id;

  /** What goes on after the present pause. Only the thread that takes it out runs it. */
  private final AtomicReference<@Nullable Runnable> paused = new AtomicReference<>();

  private long messagesOnTrust;
  private long bytesOnTrust;
  private boolean hasAdmitted;
  private boolean hasRefused;
  private boolean isLifted;
  private boolean waitsForNode;
  private long bytesAdmitted;
  private long leftInTurn;
  private volatile boolean awaitsTurn;
  private volatile long admittedAt;
  private volatile long refusedAt;

  Ration(Routes routes, String id, Binding binding) {
    this.routes = routes;
    this.id = id;
    this.router = routes.router;
    this.binding = binding;
    admittedAt = router.engine.nanoTime();
    refusedAt = admittedAt;
    MailboxLimit mailbox = router.resolver.mailboxOf(routes.name(id));
    int nodes = router.resolver.members();
    messagesOnTrust = mailbox.messages() / 4 / nodes;
    bytesOnTrust = mailbox.bytes() / 4 / nodes;
  }

  /** Whether a message may go now. If so, it has taken up its room. */
  boolean admits(SendByName send) {
    int bytes = send.bytes();
    if (!linkHasRoom(send)) {
      waitsForNode = false;
      return false;
    }
    waitsForNode = send.isOffered && !binding.holder.admitToNode(bytes);
    if (waitsForNode) {
      return false;
    }
    messagesOnTrust--;
    bytesOnTrust -= bytes;
    boolean isTrusted =
        !hasAdmitted
            || (messagesOnTrust >= 0 && bytesOnTrust >= 0 && !binding.holder.isCongested());
    if (!isTrusted && !binding.holder.admitShare(bytes)) {
      if (!hasWaitedEnough()) {
        return false;
      }
      binding.holder.overdraw(1, bytes);
    } else if (isTrusted && bytes >= AnyPid.HEAVY_BYTES) {
      binding.holder.overdraw(1, bytes); // An offer may be heavier than the room that is left.
    }
    if (send.isOffered) {
      if (isTrusted) {
        var _ = binding.holder.admitShare(bytes); // So another node tells whether it is congested.
      }
      routes.onOfferHanded(id, binding.holder);
    }
    hasAdmitted = true;
    bytesAdmitted += bytes;
    leftInTurn -= bytes;
    admittedAt = router.engine.nanoTime();
    return true;
  }

  /** The same for messages that are each offered once: none may pass one that was refused. */
  boolean admitsInTurn(SendByName send) {
    leftInTurn = SLICE_BYTES - bytesAdmitted; // They cannot wait for a turn.
    hasRefused = hasRefused || !admits(send);
    return !hasRefused;
  }

  /** Whether the offer that has just been refused is to be dropped. The next then begins anew. */
  boolean givesUp() {
    boolean isOverdue = waitsForNode && stalledFor() > LONGEST_STALL;
    if (isOverdue) {
      admittedAt = router.engine.nanoTime();
    }
    return isOverdue;
  }

  /** From any thread. Whether it has lately made messages wait, for a holder that is in reach. */
  boolean hasLatelyRefused() {
    return router.engine.nanoTime() - refusedAt < LATELY && binding.holder.isReachable();
  }

  /** From any thread. Whether all that waits will soon be forced on the holder, or dropped. */
  boolean isNearlyOverdue() {
    return stalledFor() > NEARLY_LONGEST_STALL;
  }

  /** A message has been refused. Runs {@code again} after a pause, or in the stream's turn. */
  void pause(Runnable again) {
    refusedAt = router.engine.nanoTime();
    leftInTurn = 0;
    long longest = waitsForNode ? LONGEST_PAUSE_FOR_A_NODE : LONGEST_PAUSE;
    long pause = Math.clamp(stalledFor(), SHORTEST_PAUSE, longest);
    paused.set(again);
    router.after(
        pause,
        () -> {
          if (paused.compareAndSet(again, null)) {
            again.run();
          }
        });
  }

  private boolean linkHasRoom(SendByName send) {
    boolean needsNoTurn =
        (send.isOffered || send.bytes() <= LIGHT_BYTES) && bytesAdmitted < SLICE_BYTES;
    if (needsNoTurn || leftInTurn > 0 || !binding.holder.isLinkCongested()) {
      return true;
    }
    if (!awaitsTurn) {
      awaitsTurn = true;
      binding.holder.onLinksTurn(this::onTurn);
    }
    return false;
  }

  /** If the lobby is busy just now, it keeps its claim by asking for another turn. */
  private void onTurn() {
    awaitsTurn = false;
    if (paused.getAndSet(null) instanceof Runnable again) {
      leftInTurn = SLICE_BYTES;
      again.run();
    }
  }

  private boolean hasWaitedEnough() {
    isLifted |= stalledFor() > LONGEST_STALL;
    return isLifted;
  }

  private long stalledFor() {
    return router.engine.nanoTime() - admittedAt;
  }
}
