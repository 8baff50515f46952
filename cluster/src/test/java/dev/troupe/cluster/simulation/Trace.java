package dev.troupe.cluster.simulation;

import java.util.ArrayDeque;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The latest events of a run, and a digest of them all. Text is made only when it is asked for. */
final class Trace {
  private static final int KEPT = 40;
  private static final int WIDTH = 400;

  private record Entry(long at, Object who, String what, Object detail) {
    @Override
    public String toString() {
      String line = String.format(Locale.ROOT, "%11.6f %s %s %s", at / 1e9, who, what, detail);
      return line.length() > WIDTH ? line.substring(0, WIDTH) + "..." : line.stripTrailing();
    }
  }

  private final ArrayDeque<Entry> steps = new ArrayDeque<>();
  private final ArrayDeque<Entry> faults = new ArrayDeque<>();
  private @Nullable Consumer<String> listener;
  private long digest;

  void listen(Consumer<String> lines) {
    listener = lines;
  }

  void step(long at, Object who, String what, Object detail) {
    add(steps, new Entry(at, who, what, detail));
  }

  void fault(long at, String what, Object detail) {
    add(faults, new Entry(at, "***", what, detail));
  }

  /** Times are drawn from the seed at every step, so any difference between runs shows in them. */
  long digest() {
    return digest;
  }

  String lastFaults() {
    return "Last faults:\n" + lines(faults);
  }

  String latest() {
    return lastFaults() + "Last steps:\n" + lines(steps);
  }

  private void add(ArrayDeque<Entry> entries, Entry entry) {
    digest = (Long.rotateLeft(digest, 17) + entry.at + entry.what.hashCode()) * 0x9E3779B97F4A7C15L;
    if (entries.size() == KEPT) {
      entries.removeFirst();
    }
    entries.addLast(entry);
    if (listener != null) {
      listener.accept(entry.toString());
    }
  }

  private static String lines(ArrayDeque<Entry> entries) {
    return entries.stream().map(entry -> entry + "\n").collect(Collectors.joining());
  }
}
