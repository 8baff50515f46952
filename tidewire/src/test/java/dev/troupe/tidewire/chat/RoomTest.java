package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import dev.troupe.tidewire.chat.Notice.Accepted;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Notice.Said;
import dev.troupe.tidewire.chat.RoomMessage.Attach;
import dev.troupe.tidewire.chat.RoomMessage.Attached;
import dev.troupe.tidewire.chat.RoomMessage.Detach;
import dev.troupe.tidewire.chat.RoomMessage.Hold;
import dev.troupe.tidewire.chat.RoomMessage.Say;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestbedExtension.class)
class RoomTest {
  @Test
  void anOverloadedRoomRefusesUntilItHasCaughtUp(
      Testbed testbed, Probe<UserMessage> user, Probe<Answer> poster, Probe<Attached> attached) {
    Pid<RoomMessage> room =
        testbed
            .processes()
            .spawn(
                new Behavior<>() {
                  @Override
                  public void onStart(Context<RoomMessage> self) {
                    self.processes().sleep(Duration.ofSeconds(1));
                    self.become(new Room("busy", new Admission(0)));
                  }

                  @Override
                  public void onMessage(Context<RoomMessage> self, RoomMessage message) {}
                });
    room.send(new Attach(user.pid(), "ada", attached.pid()));
    for (int tag = 0; tag <= Room.MAX_BACKLOG + 10; tag++) {
      room.send(new Say(user.pid(), "hello", tag, poster.pid()));
    }
    testbed.advance(Duration.ofSeconds(1));
    for (int tag = 0; tag < 10; tag++) {
      poster.expect(new Refused(tag, Refusal.OVERLOADED));
    }
    assertThat(poster.drain()).hasSize(Room.MAX_BACKLOG + 1).hasOnlyElementsOfType(Accepted.class);
    assertThat(user.drain()).hasSize(Room.MAX_BACKLOG + 1);
  }

  @Test
  void onAStrainedNodeABusyRoomRefusesOnceItsCreditIsSpent(
      Testbed testbed, Probe<UserMessage> user, Probe<Answer> poster, Probe<Attached> attached) {
    long now = testbed.processes().nanoTime();
    var admission = new Admission(now);
    IntStream.range(0, Admission.MOST_OPEN / 2)
        .forEach(_ -> admission.admit(new Request.Post(1, "room", "hello", now), now));
    Pid<RoomMessage> room = testbed.processes().spawn(new Room("busy", admission));
    room.send(new Attach(user.pid(), "ada", attached.pid()));
    for (int tag = 0; tag < 5000; tag++) {
      room.send(new Say(user.pid(), "hello", tag, poster.pid()));
      if (tag % 1000 == 999) {
        testbed.advance(Duration.ZERO);
      }
    }
    assertThat(poster.drain()).hasSize(5000);
    assertThat(user.drain()).hasSize(2001);
  }

  @Test
  void aMovingMemberStillPostsAndItsSuccessorGetsWhatWasHeldUnlessThatIsTooMuch(
      Testbed testbed, Probe<Answer> poster, Probe<Attached> attached, Probe<Boolean> held) {
    Pid<RoomMessage> room = testbed.processes().spawn(new Room("busy", new Admission(0)));
    Probe<UserMessage> user = testbed.probe();
    room.send(new Attach(user.pid(), "ada", attached.pid()));
    attached.expect(new Attached(Optional.empty()));

    for (String text : List.of("hello", "x".repeat(Absences.MOST_BYTES))) {
      room.send(new Hold(new Estate(user.pid(), List.of()), held.pid()));
      held.expect(true);
      room.send(new Say(user.pid(), text, 0, poster.pid()));
      var post = new Said("busy", poster.expectMessage(Accepted.class).number(), "ada", text, 0);
      user.expectNothing();

      user = testbed.probe();
      room.send(new Attach(user.pid(), "ada", attached.pid()));
      assertThat(attached.expectMessage().absence().map(Absence::posts))
          .isEqualTo(text.equals("hello") ? Optional.of(List.of(post)) : Optional.empty());
    }
  }

  @Test
  void aRoomStopsOnlyOnceItHasBeenEmptyForAWhile(
      Testbed testbed, Probe<UserMessage> user, Probe<Attached> attached) {
    Pid<RoomMessage> room = testbed.processes().spawn(new Room("quiet", new Admission(0)));
    user.monitor(room);
    room.send(new Attach(user.pid(), "ada", attached.pid()));
    testbed.advance(Duration.ofHours(1));
    user.expectNothing();
    room.send(new Detach(user.pid()));
    testbed.advance(Duration.ofMinutes(1));
    assertThat(user.expectDown(room)).isEqualTo(Reason.NORMAL);
  }
}
