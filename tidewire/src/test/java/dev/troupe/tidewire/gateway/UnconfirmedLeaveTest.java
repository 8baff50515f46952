package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W5. {@code left} means: "The user is no longer a member. Forget the room's position". Ada does as
 * the protocol says, and never joins again, so she must get no post twice.
 */
class UnconfirmedLeaveTest {
  @TempDir Path folder;

  @Test
  @KnownBug("W5")
  void aClientWhoseNodeIsCutOffAsItLeavesGetsNoPostTwice() throws IOException {
    cutOffAndComeBack(true);
  }

  /** The control. */
  @Test
  void norDoesOneThatHasNotAskedToLeave() throws IOException {
    cutOffAndComeBack(false);
  }

  private void cutOffAndComeBack(boolean leaves) throws IOException {
    try (var servers = new StallingServers(folder, 3, Hooks.none())) {
      Talker host = servers.signIn(0, "host", "hall");
      host.say("hall", "open");
      Talker ada = servers.signIn(1, "ada", "hall", "attic");
      host.say("hall", "once");
      ada.hear("once");

      servers.stall(PATIENCE, 1, 0, 2);
      if (leaves) {
        assertThat(type(ada.ask("leave", "hall"))).isIn("unconfirmed", "refused");
      }
      ada.first("interrupted");
      Map<String, String> positions = ada.positions();
      ada.heard("left").forEach(left -> positions.remove(left.path("room").asString()));
      ada.close();

      Talker back = servers.resume(0, "ada", positions);
      if (back.first("signed_in").path("rooms").toString().contains("hall")) {
        back.first(it -> type(it).equals("live") && it.path("room").asString().equals("hall"));
      }
      assertThat(back.heard("post"))
          .as("posts that come again, after %s", ada.heard("left"))
          .isEmpty();
    }
  }
}
