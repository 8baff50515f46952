package dev.troupe.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How the limit on open files ({@code ulimit -n}) is shared out. Every socket is a file, and a node
 * that has none left can neither redial another node nor write to its disk. So an application that
 * accepts connections should hold no more than {@link #forApplication} of them.
 *
 * @param limit how many files the JVM may have open
 */
public record OpenFiles(long limit) {
  private static final int RESERVED = 1024;

  /** The limit of this JVM. */
  public static OpenFiles ofThisJvm() {
    return new OpenFiles(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                && unix.getMaxFileDescriptorCount() > 0
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE);
  }

  /** What a node keeps for its jars, its store, its streams and its two ports. */
  public long reserved() {
    return Math.min(limit / 2, Math.max(RESERVED, limit / 32));
  }

  /** What is left for the application's own sockets and files. */
  public long forApplication() {
    return limit - reserved();
  }

  /** How many connections that have not shown who they are each of the node's ports may hold. */
  public int forStrangers() {
    return Math.clamp(reserved() / 8, 8, 512);
  }
}
