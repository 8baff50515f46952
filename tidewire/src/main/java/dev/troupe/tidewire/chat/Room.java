package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Notice.Accepted;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Members;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Notice.Said;
import dev.troupe.tidewire.chat.RoomMessage.Attach;
import dev.troupe.tidewire.chat.RoomMessage.Attached;
import dev.troupe.tidewire.chat.RoomMessage.Detach;
import dev.troupe.tidewire.chat.RoomMessage.Forget;
import dev.troupe.tidewire.chat.RoomMessage.Hold;
import dev.troupe.tidewire.chat.RoomMessage.Say;
import dev.troupe.tidewire.chat.RoomMessage.Who;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a room's posts in order and sends them to its members. It stores nothing: after a restart,
 * here or on another node, its members' monitors have fired and they attach again.
 */
final class Room implements Behavior<RoomMessage> {
  /** Refusing is far cheaper than a fan-out, so the mailbox stays well below its bound. */
  static final int MAX_BACKLOG = 2000;

  /**
   * On a strained node a session may wait long for its turn, and the busiest rooms would overflow
   * its mailbox meanwhile. So there each post spends so much of a second's credit.
   */
  private static final long STRAINED_POST = Duration.ofMillis(1).toNanos() / 2;

  private static final long CREDIT = Duration.ofSeconds(1).toNanos();
  private static final Duration STOP_WHEN_EMPTY_FOR = Duration.ofMinutes(1);

  private record Member(String name, Monitor monitor) {}

  private final String name;
  private final Admission admission;
  private final Map<Pid<UserMessage>, Member> members = HashMap.newHashMap(2);

  /** The members again, as a list, which is far quicker to walk. Null after a change. */
  private @Nullable List<Pid<UserMessage>> audience;

  /** Null unless a member has moved lately. */
  private @Nullable Absences absences;

  /** Starts from the time, so that a restarted room does not use a number again. */
  private long number = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

  private long creditSpentUntil = Long.MIN_VALUE;

  Room(String name, Admission admission) {
    this.name = name;
    this.admission = admission;
  }

  @Override
  public void onStart(Context<RoomMessage> self) {
    stopIfLeftEmpty(self);
  }

  @Override
  public void onMessage(Context<RoomMessage> self, RoomMessage message) {
    switch (message) {
      case Say say -> say.reply().send(post(self, say));
      case Attach(var user, var userName, var reply) -> {
        members.computeIfAbsent(user, _ -> new Member(userName, self.monitor(user)));
        audience = null;
        reply.send(new Attached(Optional.ofNullable(absences).map(all -> all.end(userName))));
      }
      case Hold(var estate, var reply) -> reply.send(hold(self, estate));
      case Forget(var user) ->
          absences = absences == null || absences.forget(user) ? null : absences;
      case Detach(var user) -> detach(user);
      case Who(long tag, var reply) -> reply.send(list(tag));
    }
    stopIfLeftEmpty(self);
  }

  @Override
  public void onDown(Context<RoomMessage> self, Down down) {
    detach(down.pid());
    stopIfLeftEmpty(self);
  }

  @Override
  public void onIdle(Context<RoomMessage> self) {
    self.stop();
  }

  private Answer post(Context<RoomMessage> self, Say say) {
    String author = nameOf(say.user());
    if (author == null) {
      return new Refused(
          say.tag(), Refusal.UNAVAILABLE); // It may be a member that has yet to attach.
    }
    if (self.backlog() > MAX_BACKLOG || !mayPost(self.processes().nanoTime())) {
      return new Refused(say.tag(), Refusal.OVERLOADED);
    }
    if (audience == null) {
      audience = List.copyOf(members.keySet());
    }
    var said = new Said(name, ++number, author, say.text(), say.tag());
    self.sendAll(audience, said);
    if (absences != null) {
      absences.record(said);
    }
    return new Accepted(say.tag(), number);
  }

  private @Nullable String nameOf(Pid<UserMessage> user) {
    Member member = members.get(user);
    return member != null ? member.name() : absences != null ? absences.nameOf(user) : null;
  }

  private Members list(long tag) {
    Set<String> absent = absences == null ? Set.of() : absences.names();
    Stream<String> names =
        Stream.concat(members.values().stream().map(Member::name), absent.stream());
    return new Members(tag, names.limit(Chat.MAX_LISTED).toList(), members.size() + absent.size());
  }

  private boolean hold(Context<RoomMessage> self, Estate estate) {
    Member member = members.get(estate.user());
    if (member != null) {
      detach(estate.user());
      absences = absences != null ? absences : new Absences();
      absences.begin(member.name(), estate);
      self.sendAfter(Absences.KEPT_FOR, new Forget(estate.user()));
    }
    return member != null;
  }

  private boolean mayPost(long now) {
    if (!admission.isStrained(now)) {
      return true;
    }
    if (creditSpentUntil > now + CREDIT) {
      return false;
    }
    creditSpentUntil = Math.max(creditSpentUntil, now) + STRAINED_POST;
    return true;
  }

  private void detach(Pid<?> user) {
    Member member = members.remove(user);
    if (member != null) {
      member.monitor().cancel();
      audience = null;
    }
  }

  private void stopIfLeftEmpty(Context<RoomMessage> self) {
    if (members.isEmpty()) {
      self.idleTimeout(STOP_WHEN_EMPTY_FOR);
    }
  }
}
