package dev.troupe.process.message;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What ties a handler to the trace of the one who sent its message.
 *
 * @param headers as the application's tracer has written them
 * @param logContext the sender's MDC
 * @param hops how many handlers the trace has passed so far
 */
public record Trace(Map<String, String> headers, Map<String, String> logContext, int hops) {
  /** Something that a message comes in, or is made from. */
  public interface Carrier {
    /** Null if the message was sent outside any trace. Ask only once the message has been made. */
    @Nullable Trace trace();
  }
}
