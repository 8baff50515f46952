package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.testkit.Probe;
import dev.troupe.testkit.Testbed;
import dev.troupe.testkit.TestbedExtension;
import dev.troupe.tidewire.chat.Notice.Accepted;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.RoomMessage.Attach;
import dev.troupe.tidewire.chat.RoomMessage.Detach;
import dev.troupe.tidewire.chat.RoomMessage.Say;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestbedExtension.class)
class RoomTest {
  @Test
  void anOverloadedRoomRefusesUntilItHasCaughtUp(
      Testbed testbed, Probe<UserMessage> user, Probe<Answer> poster, Probe<Boolean> attached) {
    Pid<RoomMessage> room =
        testbed
            .processes()
            .spawn(
                new Behavior<>() {
                  @Override
                  public void onStart(Context<RoomMessage> self) {
                    self.processes().sleep(Duration.ofSeconds(1));
                    self.become(new Room("busy"));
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
  void aRoomStopsOnlyOnceItHasBeenEmptyForAWhile(
      Testbed testbed, Probe<UserMessage> user, Probe<Boolean> attached) {
    Pid<RoomMessage> room = testbed.processes().spawn(new Room("quiet"));
    user.monitor(room);
    room.send(new Attach(user.pid(), "ada", attached.pid()));
    testbed.advance(Duration.ofHours(1));
    user.expectNothing();
    room.send(new Detach(user.pid()));
    testbed.advance(Duration.ofMinutes(1));
    assertThat(user.expectDown(room)).isEqualTo(Reason.NORMAL);
  }
}
