package dev.troupe.cluster.simulation.processes;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Bytes;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Correspondent} does of its own accord. It has a few contacts, to which it sends and
 * calls, and most of which it watches. It watches again after each signal, and above all when a
 * node has just come within reach, since that is when the two ends of a stream may disagree.
 */
final class Initiative {
  private static final int CONTACTS = 3;

  /** A call must end by its reply or a signal, so it is given no timeout to fall back on. */
  private static final Duration NEVER = Duration.ofHours(1);

  private static final Duration BLOCKS_AT_MOST = Duration.ofMillis(200);

  private static final Duration DECODED_WITHIN = Duration.ofMillis(50);
  private static final Message.Bulk BULK = new Message.Bulk(Bytes.copyOf(new byte[33 << 10]));

  private static final class Contact {
    final Target target;
    final boolean watched;
    @Nullable Watch watch;
    @Nullable Monitor monitor;

    Contact(Target target, boolean watched) {
      this.target = target;
      this.watched = watched;
    }
  }

  private final History history;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Participant me;
  private final Duration pace;
  private final Consumer<Runnable> asHandler;
  private final List<Contact> contacts = new ArrayList<>();
  private final Map<Participant, Contact> watchedSenders = new HashMap<>();
  private final Map<Monitor, Watch> monitors = new HashMap<>();
  private boolean renewalDue;

  Initiative(History history, Participant me, Duration pace, Consumer<Runnable> asHandler) {
    this.history = history;
    this.simulation = history.simulation;
    this.random = simulation.random();
    this.me = me;
    this.pace = pace;
    this.asHandler = asHandler;
  }

  void begin(Context<Message> self) {
    me.node.part(SimulatedProcesses.class).remote().subscribe(self.pid(), _ -> new Message.Renew());
    scheduleTick(self);
  }

  void onMessage(Context<Message> self, Message message) {
    switch (message) {
      case Message.Tick _ -> {
        act(self);
        scheduleTick(self);
      }
      case Message.Renew _ -> {
        renewalDue = false;
        contacts.forEach(contact -> watch(self, contact));
      }
      case Message.Prompt(int watcher) -> {
        var target = new Target.ByPid(history.participant(watcher));
        send(target);
        if (contacts.stream().noneMatch(contact -> contact.target.equals(target))) {
          adopt(self, target);
        }
      }
      case Message.Note note -> throw new AssertionError(note);
    }
  }

  void onHeardFrom(Context<Message> self, Participant sender) {
    if (me.name != null && sender != me && history.world.holdersWatchTheirSenders()) {
      watch(
          self,
          watchedSenders.computeIfAbsent(sender, _ -> new Contact(new Target.ByPid(sender), true)));
    }
    if (random.nextInt(100) == 0 && sender != me) {
      adopt(self, new Target.ByPid(sender));
    }
  }

  void onDown(Context<Message> self, Down down) {
    Watch watch = monitors.get(down.monitor());
    check(watch != null, "P2: %s got %s, of no monitor of its own", me, down);
    history.signals.onFired(Objects.requireNonNull(watch), down.reason());
    afterSignal(self, down.reason());
  }

  void afterSignal(Context<Message> self, Reason reason) {
    if (reason != Reason.NO_CONNECTION || random.nextInt(50) == 0) {
      contacts.removeIf(
          contact ->
              contact.target instanceof Target.ByPid
                  && contact.watch != null
                  && !contact.watch.isOpen());
    }
    if (!renewalDue) {
      renewalDue = true;
      long delay = simulation.between(Duration.ofMillis(1), Duration.ofSeconds(2));
      self.sendAfter(Duration.ofNanos(delay), new Message.Renew());
    }
  }

  private void scheduleTick(Context<Message> self) {
    long gap = (long) (random.nextExponential() * pace.toNanos());
    self.sendAfter(Duration.ofNanos(gap), new Message.Tick());
  }

  private void act(Context<Message> self) {
    if (contacts.size() < CONTACTS || random.nextInt(100) == 0) {
      String name = history.world.anyName();
      Participant other = simulation.pick(history.living());
      if (name != null || other != me) {
        adopt(self, name != null ? new Target.ByName(name) : new Target.ByPid(other));
      }
      return;
    }
    Target target = simulation.pick(contacts).target;
    int choice = random.nextInt(1000);
    if (choice < 750) {
      sendSome(target);
    } else if (choice < 900) {
      ask(self, eitherWay(target));
    } else if (choice < 985) {
      sendToAll(self);
    } else if (choice < 997) {
      call(eitherWay(target));
    } else if (!me.isKept) {
      sendSome(target);
      self.stop(random.nextBoolean() ? Reason.NORMAL : new Reason.Shutdown("last words"));
    }
  }

  private void sendSome(Target target) {
    for (int left = random.nextInt(3); left >= 0; left--) {
      send(eitherWay(target));
    }
  }

  /** A name, or now and then the pid of its holder. */
  private Target eitherWay(Target target) {
    Participant holder = target instanceof Target.ByName(String name) ? history.holder(name) : null;
    return holder != null && random.nextInt(3) == 0 ? new Target.ByPid(holder) : target;
  }

  private void send(Target target) {
    recipient(target).send(note(history.deliveries.onSend(me, target), null));
    history.onAct(me);
  }

  private Message.Note note(Send send, @Nullable Pid<Message.Reply> reply) {
    int choice = random.nextInt(1000);
    Message.Ballast ballast = null;
    if (choice < 20) {
      simulation.count("messages that are slow to decode");
      ballast = new Message.Delay(simulation.between(Duration.ofNanos(10_000), DECODED_WITHIN));
    } else if (choice == 20) {
      simulation.count("large messages");
      ballast = BULK;
    }
    return new Message.Note(send.id, reply, ballast);
  }

  private void sendToAll(Context<Message> self) {
    List<Participant> receivers = new ArrayList<>();
    for (Contact contact : contacts) {
      if (eitherWay(contact.target) instanceof Target.ByPid(Participant process)
          && !receivers.contains(process)) {
        receivers.add(process);
      }
    }
    if (!receivers.isEmpty()) {
      List<Send> sends =
          receivers.stream()
              .map(it -> history.deliveries.onSend(me, new Target.ByPid(it)))
              .toList();
      sends.forEach(send -> send.fanOut = sends);
      List<Pid<Message>> pids = receivers.stream().map(it -> it.pidOn(me.node)).toList();
      self.sendAll(pids, note(sends.getFirst(), null));
    }
  }

  private void ask(Context<Message> self, Target target) {
    Watch watch = history.signals.open(Watch.Kind.CALL, me, target);
    Send send = history.deliveries.onCall(me, target);
    send.watches.add(watch);
    send.unanswered = true;
    self.<Message, Message.Reply>ask(
        recipient(target),
        reply -> note(send, reply),
        NEVER,
        outcome -> asHandler.accept(() -> onOutcome(watch, send, outcome)));
  }

  private void onOutcome(Watch watch, Send call, Outcome<Message.Reply> outcome) {
    switch (outcome) {
      case Outcome.Replied<Message.Reply>(Message.Reply reply) -> {
        check(watch.close(), "P2: %s ended twice", watch);
        checkAnswers(reply, call);
        history.deliveries.onArrival(me, history.deliveries.get(reply.id()));
      }
      case Outcome.Failed<Message.Reply>(Reason reason) -> history.signals.onFired(watch, reason);
    }
  }

  /** Its reply skips the mailbox, and so has no place in the order. */
  private void call(Target target) {
    if (isMyself(target)) {
      return; // That is refused at once.
    }
    Send send = history.deliveries.onCall(me, target);
    try {
      checkAnswers(
          recipient(target).<Message.Reply>call(reply -> note(send, reply), BLOCKS_AT_MOST), send);
    } catch (CallFailedException _) {
      simulation.count("blocking calls that failed");
    }
  }

  private boolean isMyself(Target target) {
    return switch (target) {
      case Target.ByPid(Participant process) -> process == me;
      case Target.ByName(String name) -> name.equals(me.name) || name.equals(me.claim);
    };
  }

  private void checkAnswers(Message.Reply reply, Send call) {
    check(reply.call() == call.id && call.handled, "P1: %s was answered by %s", call, reply);
    call.unanswered = false;
    simulation.count("calls answered");
  }

  private void adopt(Context<Message> self, Target target) {
    if (contacts.size() >= CONTACTS) {
      stopWatching(self, contacts.remove(random.nextInt(contacts.size())));
    }
    var contact = new Contact(target, random.nextInt(5) > 0);
    contacts.add(contact);
    watch(self, contact);
  }

  private void watch(Context<Message> self, Contact contact) {
    if (!contact.watched || (contact.watch != null && contact.watch.isOpen())) {
      return;
    }
    Participant other = contact.target instanceof Target.ByPid(Participant it) ? it : null;
    if (other != null && random.nextInt(3) == 0 && history.links.mayLink(me, other)) {
      contact.monitor = null;
      contact.watch = history.links.onLink(me, other);
      self.link(other.pidOn(me.node));
    } else {
      contact.watch = history.signals.open(Watch.Kind.MONITOR, me, contact.target);
      contact.monitor = self.monitor(recipient(contact.target));
      monitors.put(contact.monitor, contact.watch);
    }
    simulation.note("watches", contact.watch);
    if (other != null && other.isAlive() && random.nextInt(3) == 0) {
      other.node.execute(() -> other.pid.send(new Message.Prompt(me.index)));
    }
  }

  private void stopWatching(Context<Message> self, Contact contact) {
    if (contact.watch == null || !contact.watch.isOpen()) {
      return;
    }
    if (contact.monitor != null) {
      contact.monitor.cancel();
      contact.watch.close();
    } else if (contact.target instanceof Target.ByPid(Participant other)) {
      self.unlink(other.pidOn(me.node));
      history.links.onUnlink(me, other);
    }
  }

  private Recipient<Message> recipient(Target target) {
    return switch (target) {
      case Target.ByPid(Participant process) -> process.pidOn(me.node);
      case Target.ByName(String name) -> history.world.named(me.node, name);
    };
  }
}
