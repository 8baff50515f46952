package dev.troupe.cluster.remote;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.process.NodeId;
import dev.troupe.process.time.LogThrottle;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs why messages between two nodes cannot be read, once for each reason. A message carries only
 * a hash of its type's name, so the name of an unknown type is fetched from the sender.
 * Thread-safe.
 */
final class UnreadableMessages {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadableMessages.class);
  private static final int MAX_LINES = 48;

  private final NodeId peer;
  private final Codec codec;
  private final Consumer<SessionControl> out;
  private final LogThrottle throttle = new LogThrottle(Duration.ofNanos(Long.MAX_VALUE), MAX_LINES);

  UnreadableMessages(NodeId peer, Codec codec, Consumer<SessionControl> out) {
    this.peer = peer;
    this.codec = codec;
    this.out = out;
  }

  void onUnreadable(Throwable problem) {
    if (onLost(String.valueOf(problem.getMessage()))
        && problem instanceof DecodeException failure) {
      failure
          .unregisteredType()
          .ifPresent(type -> out.accept(new SessionControl.AskTypeName(type)));
    }
  }

  /** Returns whether this is the first loss for that reason. */
  boolean onLost(String reason) {
    return warnOnce(
        ("A message from %s cannot be read, so it and any like it are dropped, and the links and"
                + " monitors between sender and receiver fire: %s")
            .formatted(peer, reason));
  }

  void onQuestion(SessionControl.AskTypeName question) {
    codec
        .nameOf(question.type())
        .ifPresent(
            name -> {
              warnOnce(
                  "%s has not registered %s, and drops messages with it".formatted(peer, name));
              out.accept(new SessionControl.TypeName(question.type(), name));
            });
  }

  void onAnswer(SessionControl.TypeName answer) {
    warnOnce(
        "The type with id %08x that %s sends is %s; register it here, or deploy the version that has it"
            .formatted(answer.type(), peer, answer.name()));
  }

  private boolean warnOnce(String line) {
    boolean isNew = throttle.admits(line, 0);
    if (isNew) {
      LOG.warn(line);
    }
    return isNew;
  }
}
