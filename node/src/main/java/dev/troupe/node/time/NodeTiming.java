package dev.troupe.node.time;

import dev.troupe.process.time.ProcessTiming;
import java.time.Duration;

/**
 * The times of a node and its commands that must fit each other, and those of its parts. {@code
 * TimingTest} checks how.
 */
public final class NodeTiming {
  /** How long a close or an exit waits for a drain, from its beginning. */
  public static final Duration DRAIN = Duration.ofMinutes(1);

  /** How long a drain waits for peers that are starting, if their groups cannot do without it. */
  public static final Duration STARTING_PEERS = Duration.ofSeconds(30);

  /** A program may close its node right after a send. This outlasts a process that has ended. */
  public static final Duration LAST_SENDS = ProcessTiming.AFTER_THE_END.plusMillis(500);

  /** A message does not wait for the start that it causes to be written. */
  public static final Duration LAST_STARTS = Duration.ofSeconds(5);

  /**
   * What a closing node gives each kept process: as long as a supervisor gives its children by
   * default.
   */
  public static final Duration FINISH_WORK = Duration.ofSeconds(5);

  /** How long it waits for all of them. */
  public static final Duration STOP_ALL = Duration.ofSeconds(40);

  /** How long an operator's question waits for a name's holder. */
  public static final Duration WHERE_IS = Duration.ofSeconds(15);

  /** How long a node waits for the answer to a question that it has passed on. */
  public static final Duration QUESTION = Duration.ofSeconds(30);

  /** How long it waits for an order, such as to drain, to be carried out. */
  public static final Duration ORDER = Duration.ofMinutes(10);

  /** How long {@code bin/troupe} waits for an answer. */
  public static final Duration COMMAND_QUESTION = Duration.ofSeconds(40);

  /** How long it waits for an order. */
  public static final Duration COMMAND_ORDER = Duration.ofMinutes(11);

  private NodeTiming() {}
}
