package dev.troupe.verify.remote;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What one group of processes on one node has seen, as named figures. Thread-safe. */
final class Tally {
  private final Map<String, AtomicLong> figures = new ConcurrentHashMap<>();

  void add(String name, long amount) {
    figure(name).addAndGet(amount);
  }

  void raise(String name, long value) {
    if (value > get(name)) {
      figure(name).accumulateAndGet(value, Math::max);
    }
  }

  long get(String name) {
    return figure(name).get();
  }

  private AtomicLong figure(String name) {
    AtomicLong known = figures.get(name);
    return known != null ? known : figures.computeIfAbsent(name, _ -> new AtomicLong());
  }
}
