package dev.troupe.node.inspect;

import dev.troupe.process.Pid;
import dev.troupe.process.spi.ProcessInfo;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * All that can be said of a process from outside. Its state and its messages stay private.
 *
 * @param handled messages and signals so far, modulo 2^32
 * @param running whether it is inside a handler
 * @param runningMillis for how long it has been
 * @param stack where, the innermost frame first
 * @param links the first few of {@code linkCount}
 */
public record Inspection(
    ProcessSummary process,
    @Nullable String parent,
    long handled,
    boolean running,
    long runningMillis,
    List<String> stack,
    int linkCount,
    List<String> links) {
  private static final int MOST_LINKS = 20;
  private static final int MOST_FRAMES = 64;

  /** Of the local process with this number. */
  public static Inspection of(ProcessCensus census, long number) {
    ProcessInfo process = census.find(number);
    List<Pid<?>> links = census.engine.linksOf(process.pid());
    return new Inspection(
        census.glance(process),
        Objects.toString(process.parent(), null),
        Integer.toUnsignedLong(process.handled()),
        process.running(),
        TimeUnit.NANOSECONDS.toMillis(process.runningNanos()),
        census.engine.stackOf(process.pid()).stream()
            .limit(MOST_FRAMES)
            .map(Object::toString)
            .toList(),
        links.size(),
        links.stream().limit(MOST_LINKS).map(Object::toString).toList());
  }
}
