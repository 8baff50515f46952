package dev.troupe.process.schedule;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/** Counts how many of the JVM's platform threads, carriers among them, are allocating objects. */
final class Allocators {
  private static final long BETWEEN_SAMPLES_NANOS = 100_000_000;
  private static final long REMEMBERED_NANOS = 1_000_000_000;

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private Map<Long, Long> bytesByThread = Map.of();
  private long nextSample = System.nanoTime();
  private int most;
  private long mostSince = nextSample;

  /** The most that have lately allocated within a tenth of a second. */
  int most(long now) {
    if (now - nextSample >= 0) {
      nextSample = now + BETWEEN_SAMPLES_NANOS;
      int count = sample();
      if (count >= most || now - mostSince > REMEMBERED_NANOS) {
        most = count;
        mostSince = now;
      }
    }
    return most;
  }

  private int sample() {
    long[] ids = threads.getAllThreadIds();
    long[] bytes = threads.getThreadAllocatedBytes(ids);
    var sample = new HashMap<Long, Long>();
    int allocating = 0;
    for (int i = 0; i < ids.length; i++) {
      sample.put(ids[i], bytes[i]);
      allocating += bytes[i] > bytesByThread.getOrDefault(ids[i], bytes[i]) ? 1 : 0;
    }
    bytesByThread = sample;
    return allocating;
  }
}
