package dev.troupe.cluster.transport;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/** Whether this JVM uses so much of its cores that its threads queue for them. For one thread. */
final class CoreUse {
  /** Beside the kernel's work and uneven placement, that leaves a core in five. */
  private static final double HIGH_FROM = 0.62;

  /** Saving on packets takes it down by up to a tenth, and that must not end the saving. */
  private static final double LOW_FROM = 0.5;

  private static final long PERIOD = Duration.ofMillis(500).toNanos();

  private final DoubleSupplier cpuNanosForEachCore;
  private long periodBegan;
  private double cpuAtPeriod;
  private boolean isHigh;

  /** {@code cpuNanosForEachCore} tells what has been used so far. */
  CoreUse(DoubleSupplier cpuNanosForEachCore, long now) {
    this.cpuNanosForEachCore = cpuNanosForEachCore;
    periodBegan = now;
    cpuAtPeriod = cpuNanosForEachCore.getAsDouble();
  }

  static CoreUse ofThisJvm() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    double cores = Runtime.getRuntime().availableProcessors();
    return new CoreUse(() -> system.getProcessCpuTime() / cores, System.nanoTime());
  }

  boolean isHigh(long now) {
    if (now - periodBegan >= PERIOD) {
      double cpu = cpuNanosForEachCore.getAsDouble();
      isHigh = cpu - cpuAtPeriod > (isHigh ? LOW_FROM : HIGH_FROM) * (now - periodBegan);
      cpuAtPeriod = cpu;
      periodBegan = now;
    }
    return isHigh;
  }
}
