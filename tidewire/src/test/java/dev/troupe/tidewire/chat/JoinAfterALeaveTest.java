package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Household.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.stays.Effect;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W1462. Ada's phone has sent a leave and a join, and does not show that it is still there. */
class JoinAfterALeaveTest {
  private final Household home = new Household();
  private final Person phone = new Person(home.chat, "ada", ROOM);

  @AfterEach
  void stop() {
    home.close();
  }

  @Test
  void theJoinUndoesItsOwnLeave() {
    assertThat(leaveAndJoin()).isInstanceOf(Notice.Done.class);
  }

  @Test
  void butNotOneThatAnotherDeviceHasMadeMeanwhile() {
    home.writeUnheard(new Effect.Out(ROOM, null, false));

    assertThat(leaveAndJoin()).isInstanceOf(Notice.Refused.class);
    assertThat(home.chat.roomsOf("ada").join()).isEmpty();
  }

  private Notice.Answer leaveAndJoin() {
    phone.insist(List.of(ROOM), Request.Leave::new);
    phone.connected = () -> CompletableFuture.completedFuture(false);
    phone.send(new Request.Join(1, ROOM));
    return phone.next(Notice.Answer.class);
  }
}
