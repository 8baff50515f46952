package dev.troupe.state.gateway;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Intake;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * For the requests that will wait for a beat anyway. Waking the protocol's thread costs more than
 * one of them, so those that closely follow another share a wake-up. They keep their place among
 * all other requests. Thread-safe.
 */
final class UnhurriedIntake implements Executor {
  private static final Duration BETWEEN_WAKE_UPS = Duration.ofMillis(20);

  private final Host<?> host;
  private final Intake intake;
  private final AtomicBoolean isWakeUpDue = new AtomicBoolean();

  UnhurriedIntake(Host<?> host, Intake intake) {
    this.host = host;
    this.intake = intake;
  }

  @Override
  public void execute(Runnable request) {
    intake.addWithoutWaking(request);
    if (!isWakeUpDue.get() && isWakeUpDue.compareAndSet(false, true)) {
      intake.add(() -> host.schedule(BETWEEN_WAKE_UPS, this::wakeUp));
    }
  }

  private void wakeUp() {
    isWakeUpDue.set(false);
    intake.add(() -> {});
  }
}
