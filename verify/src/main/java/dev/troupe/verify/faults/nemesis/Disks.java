package dev.troupe.verify.faults.nemesis;

import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;

/** Slow and hung disks. They stay so through a restart, while the load goes on writing. */
public final class Disks {
  private static final Duration FOR_EVER = Duration.ofDays(1);

  /** Longer than the other faults of a storm, and a start after them. */
  private static final long TO_BECOME_READY = 100 * RunClock.SECOND;

  private static final Duration GLANCE = Duration.ofSeconds(1);

  private final Recorder recorder;
  private final Random random;

  Disks(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  /** The folder in which a machine is told for how long to delay its syncs. */
  public static Path delaysOf(LocalNode node) {
    return node.dataFolder().resolveSibling("sync-delays");
  }

  /** The node is restarted, and must catch up while its disk is still slow. */
  void slowDown(Machine machine) {
    Duration delay = Duration.ofMillis(random.nextInt(20, 200));
    recorder.record(new Fact.Struck(Fault.SLOW_DISK.name(), machine + " by " + delay));
    delaySyncs(
        machine,
        delay,
        () -> {
          Waiting.sleep(Duration.ofSeconds(random.nextInt(4, 10)));
          restart(machine);
          awaitReady(machine);
        });
  }

  /**
   * Some hangs outlast the 20 s after which a store counts as failing. Meanwhile the node may be
   * restarted, and so may another, which must become ready without it.
   */
  void hang(Fault fault, Machine machine, Machine other) {
    Duration duration = Duration.ofSeconds(random.nextInt(4, 30));
    boolean restarts = random.nextInt(3) == 0;
    boolean awaitsOther = fault == Fault.RESTART_BESIDE_HUNG_DISK;
    boolean otherRestarts = random.nextBoolean() || awaitsOther;
    recorder.record(
        new Fact.Struck(
            fault.name(),
            "%s for %s%s%s"
                .formatted(
                    machine,
                    duration,
                    restarts ? ", and it restarts" : "",
                    otherRestarts ? ", and " + other + " restarts" : "")));
    delaySyncs(
        machine,
        FOR_EVER,
        () -> {
          Waiting.sleep(duration.dividedBy(2));
          if (restarts) {
            restart(machine);
          }
          if (otherRestarts) {
            restart(other);
          }
          if (awaitsOther) {
            awaitReady(other);
          }
          Waiting.sleep(duration.dividedBy(2));
        });
  }

  private void delaySyncs(Machine machine, Duration delay, Runnable meanwhile) {
    try {
      long asked = recorder.now();
      Path folder = Files.createDirectories(delaysOf(machine.node()));
      Path order = Files.createFile(folder.resolve(Long.toString(delay.toMillis())));
      long began = recorder.now();
      meanwhile.run();
      long ended = recorder.now();
      Files.delete(order);
      recorder.record(
          new Fact.DiskWasSlow(machine.name(), delay.equals(FOR_EVER), asked, began, ended));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void restart(Machine machine) {
    machine.keepDown(Disk.KEPT);
    machine.jvm().ifPresent(_ -> machine.node().kill());
    machine.release();
  }

  private void awaitReady(Machine machine) {
    long began = recorder.now();
    boolean ready = false;
    while (!ready && recorder.now() - began < TO_BECOME_READY) {
      Waiting.sleep(GLANCE);
      ready = machine.ask("ready", GLANCE).equals(Optional.of("true"));
    }
    recorder.record(new Fact.RestartWatched(machine.name(), ready, began));
  }
}
