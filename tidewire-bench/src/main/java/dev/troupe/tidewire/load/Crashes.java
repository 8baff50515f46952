package dev.troupe.tidewire.load;

import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Workload;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes random processes throw, by sending them a message of the wrong type. The service needs no
 * back door for that.
 */
record Crashes(Crowd crowd, Event.Role role, RandomGenerator random) {
  record Poison() {}

  static boolean caused(Reason.Crashed crash) {
    return crash.message().contains(Poison.class.getName());
  }

  void crashOne() {
    Stage stage = crowd.stage();
    Workload workload = stage.workload();
    Recorder any = crowd.anySession(random);
    if (any != null) {
      int room = random.nextInt(workload.roomsPerNode()) * workload.nodes();
      poison(
          switch (role) {
            case SESSION -> any.session();
            case USER -> stage.chat().forwarder(any.user()).orElse(null);
            case ROOM -> stage.chat().room(Ids.room(room + stage.world().home(any.userNumber())));
          });
    }
  }

  @SuppressWarnings("unchecked") // That is the point.
  private static void poison(@Nullable Recipient<?> victim) {
    if (victim != null) {
      ((Recipient<Object>) victim).offer(new Poison());
    }
  }
}
