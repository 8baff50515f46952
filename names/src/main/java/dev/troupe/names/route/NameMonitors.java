package dev.troupe.names.route;

import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import java.util.Comparator;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * This node's monitors of the names of one kind, so that a dropped send can fire them. Thread-safe.
 *
 * <p>A monitor covers the sends by its name that were made after it: those of its own process, and
 * those of all this node's plain threads, since any process may be relying on one of them. It does
 * not cover other processes, which are told themselves, or other nodes. If it did, one sender that
 * is cut off would disturb everybody who is not.
 */
final class NameMonitors {
  /** {@code owner} is the number of the monitoring process, or 0 for a thread. */
  record Key(String id, long owner, long serial) {}

  private final AtomicLong made = new AtomicLong();
  private final ConcurrentNavigableMap<Key, NameMonitor<?>> active =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(Key::id)
              .thenComparingLong(Key::owner)
              .thenComparingLong(Key::serial));

  Key newKey(String id, long owner) {
    return new Key(id, owner, made.incrementAndGet());
  }

  /** The serial of the newest monitor. */
  long newest() {
    return made.get();
  }

  void add(Key key, NameMonitor<?> monitor) {
    active.put(key, monitor);
  }

  void remove(Key key) {
    active.remove(key);
  }

  /** This node is about to send to that holder, so the monitors of earlier ones watch it too. */
  void onFound(String id, AnyPid<Object> holder) {
    var last = new Key(id, Long.MAX_VALUE, Long.MAX_VALUE);
    for (NameMonitor<?> monitor : active.subMap(new Key(id, 0, 0), last).values()) {
      if (monitor.boundPid() != null) {
        monitor.watchToo(holder);
      }
    }
  }

  /**
   * Fires the monitors that cover a send.
   *
   * @param sender the number of the sending process, or 0 for a thread
   * @param newest what {@link #newest} was at the time of the send
   */
  void onDropped(String id, long sender, long newest, Reason reason) {
    var last = new Key(id, sender == 0 ? Long.MAX_VALUE : sender, Long.MAX_VALUE);
    active
        .subMap(new Key(id, sender, 0), last)
        .forEach(
            (key, monitor) -> {
              if (key.serial <= newest) {
                monitor.fail(reason);
              }
            });
  }
}
