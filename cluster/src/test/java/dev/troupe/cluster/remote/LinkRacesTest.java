package dev.troupe.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.spi.AnyPid;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** S13 and S14: whatever crosses on the wire, a link ends up at both ends or at neither. */
class LinkRacesTest extends TwoNodes {
  record Novelty() {}

  private final SplittableRandom random = new SplittableRandom(17_127);

  @Test
  void afterAnyInterleavingOfFramesADeathIsSignalledExactlyIfTheLinkStands() {
    a.cluster.register(Novelty.class);
    int linked = 0;
    for (int round = 0; round < 1_500; round++) {
      Puppet near = new Puppet(a);
      Puppet far = new Puppet(b);
      List<Integer> steps = random.ints(random.nextInt(1, 14), 0, 20).boxed().toList();
      steps.forEach(step -> take(step, near, far));
      boolean stands = agreedLink(near, far, "after " + steps);
      near.take();
      b.engine.kill(far.pid);
      assertThat(arrivals(near)).as("after %s", steps).hasSize(stands ? 1 : 0);
      linked += stands ? 1 : 0;
    }
    assertThat(linked).isBetween(300, 1_200);
  }

  @Test
  void threadsThatLinkAndUnlinkAgainstArrivingFramesLeaveNoHalfLink() {
    for (int round = 0; round < 1_500; round++) {
      var both = CompletableFuture.allOf(churn(ann, bob), churn(bob, ann));
      if (round % 10 == 0) {
        reconnect();
      }
      network.await(both);
      agreedLink(ann, bob, "in round " + round);
    }
  }

  /** A process changes its own end and then tells the session; here frames come in between. */
  @Test
  void framesInTheMiddleOfALinkOrUnlinkLeaveNoHalfLink() {
    AnyPid<Object> local = AnyPid.of(ann.pid);
    AnyPid<Object> remote = AnyPid.of(ann.see(bob));

    local.linkFrom(remote);
    bob.run(self -> self.link(bob.see(ann)));
    bob.run(self -> self.unlink(bob.see(ann)));
    network.settle();
    remote.linkFrom(local);
    assertThat(agreedLink(ann, bob, "after the link")).isTrue();

    local.unlinkFrom(remote);
    bob.run(self -> self.unlink(bob.see(ann)));
    bob.run(self -> self.link(bob.see(ann)));
    network.settle();
    remote.unlinkFrom(local);
    assertThat(agreedLink(ann, bob, "after the unlink")).isFalse();
  }

  @Test
  void aLinkThatIsMadeAgainJustAfterALossDoesNotVanishWithoutASignal() {
    ann.run(self -> self.link(ann.see(bob)));
    network.settle();

    AnyPid.of(ann.see(bob)).signalLoss(ann.pid.number());
    ann.run(self -> self.link(ann.see(bob)));
    network.settle();
    b.engine.kill(bob.pid);

    assertThat(arrivals(ann)).as("a signal for each of the two links").hasSize(2);
  }

  private void take(int step, Puppet near, Puppet far) {
    switch (step) {
      case 0, 1, 2 -> near.run(self -> self.link(near.see(far)));
      case 3, 4, 5 -> far.run(self -> self.link(far.see(near)));
      case 6, 7 -> near.run(self -> self.unlink(near.see(far)));
      case 8, 9 -> far.run(self -> self.unlink(far.see(near)));
      case 10 -> near.run(_ -> near.see(far).send(new Novelty()));
      case 11, 12, 13, 14, 15 -> wire.moveOut();
      default -> wire.moveBack();
    }
  }

  private CompletableFuture<?> churn(Puppet puppet, Puppet other) {
    int[] choices = random.ints(random.nextInt(1, 60), 0, 2).toArray();
    return puppet.begin(
        self -> {
          for (int choice : choices) {
            if (choice == 0) {
              self.link(puppet.see(other));
            } else {
              self.unlink(puppet.see(other));
            }
          }
        });
  }

  private boolean agreedLink(Puppet near, Puppet far, String when) {
    network.settle();
    boolean linked = a.engine.linksOf(near.pid).contains(near.see(far));
    assertThat(b.engine.linksOf(far.pid).contains(far.see(near))).as(when).isEqualTo(linked);
    return linked;
  }
}
