package dev.troupe.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.schedule.Wait;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * R7 and F1: the exits of links that a process has made itself, as a supervisor does to its
 * children on another node, must not make it the first victim of a full budget.
 */
class RemoteExitsTest extends TwoNodes {
  private static final int CROWD = 100;

  private final List<Puppet> crowd = Stream.generate(() -> new Puppet(b)).limit(CROWD).toList();

  @Test
  void thoseOfItsOwnLinksCountForNothingWhenTheProcessesDie() {
    ann.run(self -> crowd.forEach(child -> self.link(ann.see(child))));

    assertThat(bytesWhileAnnIsBehind(this::killCrowd)).isZero();
  }

  @Test
  void norWhenTheirNodeIsLost() {
    ann.run(self -> crowd.forEach(child -> self.link(ann.see(child))));

    assertThat(bytesWhileAnnIsBehind(wire::cut)).isZero();
  }

  @Test
  void thoseOfLinksThatOthersHaveMadeDoCount() {
    crowd.forEach(visitor -> visitor.run(self -> self.link(visitor.see(ann))));

    assertThat(bytesWhileAnnIsBehind(this::killCrowd)).isGreaterThan(CROWD * 100);
  }

  private void killCrowd() {
    crowd.forEach(puppet -> b.engine.kill(puppet.pid));
  }

  private long bytesWhileAnnIsBehind(Runnable loss) {
    network.settle();
    var gate = new CompletableFuture<Wait>();
    var _ =
        ann.begin(
            _ -> {
              var wait = new Wait();
              gate.complete(wait);
              wait.await(Long.MAX_VALUE);
            });
    network.settle();

    loss.run();
    network.settle();
    long bytes = a.engine.counts().mailboxBytes();

    gate.join().open();
    assertThat(arrivals(ann)).hasSize(CROWD);
    return bytes;
  }
}
