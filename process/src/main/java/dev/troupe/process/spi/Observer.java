package dev.troupe.process.spi;

import dev.troupe.process.message.Trace;
import org.jspecify.annotations.Nullable;

/** Times or traces what a node's processes do. Most engines have none. Thread-safe. */
public interface Observer {
  /** What somebody waits for. */
  enum Request {
    /** From a call or an ask until its outcome. */
    CALL,
    /** From a request to publish until its receipt. */
    PUBLISH
  }

  /** A request or a handler that is under way. */
  interface Span {
    /** Of something that is not observed. */
    Span NONE = (_, _) -> {};

    /**
     * A handler's span ends on its own thread. A request's ends on any, which must not be held up.
     *
     * @param outcome a constant or a record, whose name says how it went
     */
    void end(Object outcome, @Nullable Throwable thrown);

    /** What the request's message is to carry. */
    default @Nullable Trace trace() {
      return null;
    }
  }

  /** The calling thread sends something. Returns what that is to carry, if it is within a trace. */
  @Nullable Trace onSend(Class<?> message);

  /** The calling thread is about to send a request. */
  Span onRequest(Request request, Destination<?> target);

  /** The calling thread is about to run a handler of this process. */
  Span onHandle(AnyPid<?> process, Class<?> message, @Nullable Trace trace);
}
