package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With the default settings, only the link between a client's node and its room's is cut. */
class BridgedCutTest {
  @Test
  void theClientIsToldAndThenGetsEveryPostByADetour(@TempDir Path folder) throws Exception {
    try (var servers = StallingServers.withDetours(folder, 3)) {
      Talker host = servers.signIn(0, "host", "hall");
      servers.server(0).chat().room("hall").moveTo("n0").join();
      Talker ada = servers.signIn(1, "ada", "hall");
      ada.first("live");
      sayOnce(host, "before");
      ada.hear("before");
      int before = signalsTo(ada);

      servers.stall(PATIENCE.multipliedBy(10), 0, 1);
      await().atMost(PATIENCE).until(() -> signalsTo(ada) > before);
      sayOnce(host, "in the cut");
      ada.hear("in the cut");
      sayOnce(ada, "by the detour");
      servers.heal();
      sayOnce(host, "after");
      ada.hear("after");

      assertThat(ada.heard("post"))
          .extracting(post -> post.path("text").asString())
          .containsExactly("before", "in the cut", "by the detour", "after");
      assertThat(ada.heard("gap")).noneMatch(gap -> gap.path("lost").asBoolean(false));
    }
  }

  private static int signalsTo(Talker talker) {
    return talker.heard("gap").size() + talker.heard("interrupted").size();
  }

  /** Around a fault the protocol has a client repeat a post, with its key. */
  private static void sayOnce(Talker talker, String text) {
    await()
        .atMost(PATIENCE)
        .until(() -> Talker.type(talker.post("hall", text, text)), "accepted"::equals);
  }
}
