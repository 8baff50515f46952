package dev.troupe.cluster.simulation.processes;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * P1: between two processes, messages arrive in order and once, whether they go by pid or by name.
 * If one is lost, every watch between the two that was there before the send fires, and the
 * receiver's does so before any later message. The news of a death follows the last words.
 *
 * <p>A kept process's messages by name also stay behind those of its earlier runs.
 *
 * <p>Also progress: where no fault can excuse it, nothing is lost at all.
 */
final class DeliveryCheck {
  /** A message may wait 10 s for a holder, and its loss may then take 5 s to be signalled. */
  static final long FATE_WITHIN = Duration.ofSeconds(15).toNanos();

  /** A message waits at least this long for a holder that cannot be looked up. */
  private static final long LEAST_WAIT = Duration.ofMillis(4700).toNanos();

  /** Or else until its sender has ended so long ago. */
  private static final long LEAST_WAIT_AFTER_THE_END = Duration.ofMillis(3400).toNanos();

  private record Ends(Participant sender, Target target) {}

  private record Names(String sender, String receiver) {}

  /** What one process has sent to one process, or by one name. */
  private static final class Channel {
    /** Those that were meant for one process, by its pid or by a name that it held, in order. */
    final Deque<Send> notYetArrived = new ArrayDeque<>();

    int lastArrived = -1;
    int lastHandled = -1;
    boolean deathSeen;
  }

  private final Simulation simulation;
  private final History history;
  private final List<Send> sends = new ArrayList<>();
  private final Map<Ends, Channel> channels = new HashMap<>();
  private final Deque<Send> young = new ArrayDeque<>();
  private final List<Send> heldUp = new ArrayList<>();
  private final Map<Names, Send> lastHandled = new HashMap<>();
  private final List<Send> overdue = new ArrayList<>();

  DeliveryCheck(Simulation simulation, History history) {
    this.simulation = simulation;
    this.history = history;
  }

  Send get(int id) {
    return sends.get(id);
  }

  /** Call this just before the send. */
  Send onSend(Participant sender, Target target) {
    Send send = add(sender, target, watchesBetween(sender, target));
    if (receiverOf(sender, target) instanceof Participant receiver) {
      channel(sender, new Target.ByPid(receiver)).notYetArrived.add(send);
    }
    young.add(send);
    return send;
  }

  /**
   * The same for the request of a call. If one by name never leaves its node, only the call fails,
   * and that cannot be told from a loss on the way. So no other watch is held to it.
   */
  Send onCall(Participant sender, Target target) {
    Send send = onSend(sender, target);
    send.isCall = true;
    if (target instanceof Target.ByName) {
      send.watches.clear();
    }
    return send;
  }

  /** A reply keeps its place in the order, and its loss shows as a call that has no end. */
  Send onReply(Participant sender, Participant caller) {
    return add(sender, new Target.ByPid(caller), List.of());
  }

  /** A process sees a message for the first time. */
  void onArrival(Participant receiver, Send send) {
    simulation.note("arrives", List.of(send, receiver));
    check(isFor(send, receiver), "P1: %s got %s", receiver, send);
    check(
        !send.handled && !send.undelivered,
        "P1: %s got %s, which has had its fate",
        receiver,
        send);
    Channel channel = channel(send.sender, new Target.ByPid(receiver));
    check(
        send.id > channel.lastArrived,
        "P1: %s got %s after %s",
        receiver,
        send,
        channel.lastArrived < 0 ? null : get(channel.lastArrived));
    // A holder that gets its name only after the send is promised no order with the sender's end.
    check(
        !channel.deathSeen
            || (send.target instanceof Target.ByName && receiver.namedAt >= send.sentAt),
        "P1: %s got %s after the news of its sender's death",
        receiver,
        send);
    channel.lastArrived = send.id;
    send.arrivedAt = receiver;
    while (!channel.notYetArrived.isEmpty() && channel.notYetArrived.element().id <= send.id) {
      Send earlier = channel.notYetArrived.remove();
      if (earlier != send && !mayBeForASuccessor(earlier)) {
        checkGapWasSignalled(receiver, earlier, send);
      }
    }
  }

  /** It is handled, at once or after it was postponed. */
  void onHandled(Participant receiver, Send send) {
    check(!send.handled, "P1: %s handled %s again", receiver, send);
    send.handled = true;
    send.handledAt = simulation.now();
    checkHandledInOrder(channel(send.sender, new Target.ByPid(receiver)), receiver, send);
    if (send.target instanceof Target.ByName(String name)) {
      checkHandledInOrder(channel(send.sender, send.target), receiver, send);
      checkOrderOfRuns(receiver, name, send);
    }
    simulation.count(send.target instanceof Target.ByName ? "handled by name" : "handled by pid");
  }

  void onUndelivered(Send send) {
    simulation.note("undelivered", send);
    check(!send.handled && !send.undelivered, "P1: %s came back after it had its fate", send);
    send.undelivered = true;
    simulation.count("messages undelivered");
  }

  void onDeathSeen(Participant watcher, Participant dead) {
    channel(dead, new Target.ByPid(watcher)).deathSeen = true;
  }

  /**
   * Whether one of two processes has sent the other a message by name that has outwaited its
   * look-up, and whose loss can have been signalled at {@code time} or since. That fires whatever
   * ties the two by then, even if their own nodes have always been in touch.
   */
  boolean wasDroppedBetween(Participant one, Participant other, long time) {
    boolean dropped =
        sends.reversed().stream()
            .takeWhile(send -> send.sentAt >= time - FATE_WITHIN)
            .filter(send -> send.target instanceof Target.ByName && !send.isCall)
            .filter(send -> send.arrivedAt == null && mayHaveExpired(send))
            .anyMatch(
                send ->
                    (send.sender == one && isFor(send, other))
                        || (send.sender == other && isFor(send, one)));
    if (dropped) {
      simulation.count("signals between sound nodes, for a dropped send by name");
    }
    return dropped;
  }

  /** Whether all that was sent before {@code time} has been judged. */
  boolean hasJudgedUpTo(long time) {
    return overdue.isEmpty()
        && heldUp.stream().allMatch(send -> send.sentAt >= time)
        && (young.isEmpty() || young.element().sentAt >= time);
  }

  void look() {
    while (!young.isEmpty() && simulation.now() - young.element().sentAt > FATE_WITHIN) {
      heldUp.add(young.remove());
    }
    heldUp.removeIf(this::judgeIfDue);
    overdue.removeIf(this::isAccountedFor);
  }

  private boolean judgeIfDue(Send send) {
    if (simulation.now() - send.sentAt <= FATE_WITHIN + heldUpFor(send)) {
      return false;
    }
    checkProgress(send);
    checkRefusal(send);
    if (!send.handled) {
      simulation.count(send.watches.isEmpty() ? "lost unwatched" : "lost under a watch");
      overdue.add(send);
    }
    return true;
  }

  private boolean mayHaveExpired(Send send) {
    return simulation.now() - LEAST_WAIT > send.sentAt
        || simulation.now() - LEAST_WAIT_AFTER_THE_END > send.sender.stoppedAt
        || (simulation.now() - LEAST_WAIT_AFTER_THE_END > send.sender.endedBy()
            && !isInexcusable(send))
        || (send.target instanceof Target.ByName(String name)
            && history.world.mayComeBackAtOnce(send.sender.node, name, send.sentAt));
  }

  private long heldUpFor(Send send) {
    return history.holdups.of(send) - send.heldBefore;
  }

  /** What was on its way when its sender lost its name, or its stream, may come late. */
  private void checkOrderOfRuns(Participant receiver, String name, Send send) {
    Participant sender = send.sender;
    if (!sender.isKept) {
      return;
    }
    var names = new Names(requireNonNull(sender.name), name);
    Send last = lastHandled.get(names);
    if (last == null || last.id < send.id) {
      lastHandled.put(names, send);
      if (last != null && last.sender != sender) {
        simulation.count("messages that follow an earlier run's");
      }
    } else {
      check(
          sender.buriedWith == Reason.NAME_LOST
              || !history.reachability().hasBeenSoundSince(sender.node, receiver.node, send.sentAt),
          "P1: %s handled %s after a later run's %s",
          receiver,
          send,
          last);
    }
  }

  private void checkProgress(Send send) {
    if (!send.sender.wasKilled() && isInexcusable(send)) {
      simulation.count(
          (send.target instanceof Target.ByName ? "due by name" : "due by pid")
              + (history.isAnyFaultOn() ? ", during a fault" : ""));
      check(send.handled, "progress: no fault excuses that %s was not handled", send);
      check(
          !send.unanswered
              || !send.sender.takesMessages()
              || wasDroppedBetween(send.sender, requireNonNull(send.arrivedAt), send.sentAt),
          "progress: no fault excuses that the call %s failed",
          send);
    }
  }

  /** A message that was handled is judged by that moment, and any other by its whole wait. */
  private void checkRefusal(Send send) {
    long from = send.handled ? send.handledAt : send.sentAt;
    long to = send.handled ? send.handledAt : simulation.now();
    if (send.target instanceof Target.ByName(String name)
        && history.world.mustHaveHadNoHolder(send.sender.node, name, send.sentAt, from, to)) {
      simulation.count("sent by name on a side without a majority");
      check(!send.handled, "P3: %s was handled on a side without a majority", send);
      check(
          send.undelivered || send.isCall || !send.sender.takesMessages(),
          "P1: %s found no holder, and did not come back",
          send);
    }
  }

  private boolean isInexcusable(Send send) {
    return switch (send.target) {
      case Target.ByPid(Participant receiver) ->
          receiver.takesMessages()
              && history
                  .reachability()
                  .hasBeenSoundSince(send.sender.node, receiver.node, send.sentAt)
              && history.wasAwakeSince(send.sender, send.sentAt);
      case Target.ByName(String name) ->
          history.world.mustHaveWorked(send.sender.node, name, send.sentAt);
    };
  }

  /** The time of a paused node starts when it wakes. */
  private boolean isAccountedFor(Send send) {
    if (send.handled) {
      return true;
    }
    boolean waiting = false;
    for (Watch watch : send.watches) {
      boolean isToldOtherwise =
          send.undelivered && watch.watcher == send.sender && !watch.target.equals(send.target);
      if (watch.isOpen() && !isToldOtherwise) {
        long from = simulation.now() - FATE_WITHIN;
        check(
            !history.wasAwakeSince(send.sender, from)
                || !history.wasAwakeSince(watch.watcher, from)
                || !history.isAttentive(watch.watcher),
            "P1: %s is lost, and nothing was signalled to %s",
            send,
            watch);
        waiting = true;
      }
    }
    return !waiting;
  }

  /** After its last try a process still gets messages by pid, but those by name go past it. */
  private boolean mayBeForASuccessor(Send send) {
    return send.target instanceof Target.ByName(String name)
        && (history.holdups.ofTarget(send) > send.targetHeldBefore
            || history.successorAt(send.sender.node, name) != null);
  }

  private void checkGapWasSignalled(Participant receiver, Send lost, Send later) {
    for (Watch watch : lost.watches) {
      if (watch.watcher == receiver) {
        simulation.count("gaps under the receiver's watch");
        check(
            !watch.isOpen(), "P1: %s is lost, and %s arrived before %s fired", lost, later, watch);
      }
    }
  }

  private void checkHandledInOrder(Channel channel, Participant receiver, Send send) {
    if (send.id < channel.lastHandled) {
      check(false, "P1: %s handled %s after %s", receiver, send, get(channel.lastHandled));
    }
    channel.lastHandled = send.id;
  }

  /** A call watches only for its own sake, so it is not among them. */
  private List<Watch> watchesBetween(Participant sender, Target target) {
    List<Watch> found = new ArrayList<>(2);
    addWatches(sender, target, found);
    Participant receiver = receiverOf(sender, target);
    if (receiver != null && receiver != sender) {
      addWatches(receiver, new Target.ByPid(sender), found);
      if (target instanceof Target.ByName) {
        addWatches(sender, new Target.ByPid(receiver), found);
      }
    }
    return found;
  }

  private @Nullable Participant receiverOf(Participant sender, Target target) {
    return switch (target) {
      case Target.ByPid(Participant process) -> process;
      case Target.ByName(String name) -> holderFor(sender, name);
    };
  }

  /**
   * A send by name goes to the holder that its node has cached, which may have just been lost. The
   * cache is believed only for the 5 s in which that node must learn of the loss.
   */
  private @Nullable Participant holderFor(Participant sender, String name) {
    Participant latest = history.holder(name);
    Pid<?> cached = history.world.cachedHolder(sender.node, name);
    if (latest == null
        || cached == null
        || simulation.now() - Math.max(latest.namedAt, sender.node.awakeSince())
            > SignalCheck.WITHIN) {
      return latest;
    }
    return history.recentHolders(name).stream()
        .filter(it -> it.is(cached))
        .findFirst()
        .orElse(latest);
  }

  private static void addWatches(Participant watcher, Target target, List<Watch> found) {
    for (Watch watch : watcher.watches) {
      if (watch.kind != Watch.Kind.CALL && watch.target.equals(target)) {
        found.add(watch);
      }
    }
  }

  private static boolean isFor(Send send, Participant receiver) {
    return switch (send.target) {
      case Target.ByPid(Participant process) -> process == receiver;
      case Target.ByName(String name) -> name.equals(receiver.name);
    };
  }

  private Send add(Participant sender, Target target, List<Watch> watches) {
    var send = new Send(sends.size(), sender, target, simulation.now(), watches);
    send.heldBefore = history.holdups.of(send);
    send.targetHeldBefore = history.holdups.ofTarget(send);
    sends.add(send);
    simulation.note("sends", send);
    return send;
  }

  private Channel channel(Participant sender, Target target) {
    return channels.computeIfAbsent(new Ends(sender, target), _ -> new Channel());
  }
}
