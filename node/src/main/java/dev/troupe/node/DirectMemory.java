package dev.troupe.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.troupe.state.service.StateService;
import dev.troupe.topics.Retention;
import java.lang.management.ManagementFactory;

/**
 * Topics and shared state take memory outside the heap as they fill, and never give it back. If the
 * JVM allowed less than their budgets, a node would start well, and fail only under load.
 */
final class DirectMemory {
  /** What is left for the buffers of sockets and files. */
  private static final long RESERVE_BYTES = 16 << 20;

  private DirectMemory() {}

  /** Throws an {@link IllegalArgumentException} unless the JVM allows all that a node may take. */
  static void requireRoomFor(Retention retention) {
    long needed = retention.bytes() + StateService.directMemoryBytes() + RESERVE_BYTES;
    long allowed = allowedBytes();
    if (needed > allowed) {
      throw new IllegalArgumentException(
          ("A node needs %d MiB of direct memory, of which %d are for topics, and this JVM allows"
                  + " %d. Raise -XX:MaxDirectMemorySize, or lower the setting retention-mb")
              .formatted(Math.ceilDiv(needed, 1 << 20), retention.bytes() >> 20, allowed >> 20));
    }
  }

  /** Unless it is set, the limit is the size of the heap. */
  private static long allowedBytes() {
    long limit;
    try {
      var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      limit = jvm == null ? 0 : Long.parseLong(jvm.getVMOption("MaxDirectMemorySize").getValue());
    } catch (IllegalArgumentException _) {
      return Long.MAX_VALUE; // This JVM does not say.
    }
    return limit > 0 ? limit : Runtime.getRuntime().maxMemory();
  }
}
