package dev.troupe.process;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** The processes of one node, as seen from any thread. */
public interface Processes extends Spawner {
  /** This start of this node. */
  NodeId id();

  /** Sends one message to many. It is checked once, and crosses to each other node once. */
  <T> void sendAll(Collection<? extends Pid<? super T>> receivers, T message);

  /** Sends an exit signal from outside any process; see {@link Context#exit}. */
  void exit(Pid<?> target, Reason reason);

  /** Ends a process at once with {@link Reason#KILLED}, even if it is busy or traps exits. */
  void kill(Pid<?> target);

  /** A monitor for plain Java: completes with the reason when the process is gone. */
  CompletableFuture<Reason> whenDown(Recipient<?> target);

  /** Whether a process of this node is alive. For one on another node, use a monitor. */
  boolean isAlive(Pid<?> local);

  /** The name {@code name} on this node, for a process that accepts {@code type}. */
  <T> LocalName<T> localName(String name, Class<T> type);

  /** The group {@code name} on this node, of processes that accept {@code type}. */
  <T> LocalGroup<T> localGroup(String name, Class<T> type);

  /** The monotonic clock that timers follow. It is virtual in a test. */
  long nanoTime();

  /** Blocks by the clock that timers follow. */
  void sleep(Duration duration);
}
