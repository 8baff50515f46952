package dev.troupe.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.host.ThreadHosts;
import dev.troupe.cluster.placement.ReplicaPlacement;
import dev.troupe.cluster.remote.RemoteProcesses;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.state.SharedSet;
import dev.troupe.state.service.StateService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node that was removed closes its engine first, and then needs shared state to hand over. */
@Timeout(90)
class StateAfterProcessesStopTest {
  /** S1. The stage ran on the protocol's thread, which then waited for itself. */
  @Test
  void aStageThatWaitsForAReadDoesNotHoldUpTheProtocol(@TempDir Path folder) throws Exception {
    Engine engine = Engine.start(EngineSettings.named("alone"));
    var self = new Member(engine.id(), NoStreams.NOWHERE, "zone");
    var streams = new NoStreams(self);
    View view = ReplicaPlacement.first(List.of(self), 8);
    var remote = new RemoteProcesses(engine, streams, () -> view);
    var hosts = new ThreadHosts(streams, remote.codec(), _ -> {});
    try (var service =
            StateService.open(
                hosts,
                folder.resolve("state"),
                () -> true,
                1,
                remote.codec(),
                engine,
                remote::pidOf);
        hosts) {
      engine.close();
      SharedSet<String> orders = service.state().set("orders", String.class);
      hosts.publish(view);

      // The protocol has not started yet, so the stage is there before the write has an outcome.
      CompletableFuture<Boolean> seen =
          orders
              .add("paid")
              .retrying(Duration.ofSeconds(30))
              .thenApply(_ -> orders.contains("paid").orTimeout(20, SECONDS).join());
      hosts.start();

      assertThat(seen.get(60, SECONDS)).isTrue();
    }
  }
}
