package dev.troupe.process.runtime;

import dev.troupe.process.schedule.OwnThreads;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The application's own threads, which can for a while have an attachment as a process does. */
public final class Outsiders {
  private final Map<Thread, Attachment> attached = new ConcurrentHashMap<>();

  Outsiders() {}

  /** The calling thread, unless it is one of Troupe's. */
  public static @Nullable Thread current() {
    return OwnThreads.includeCaller() ? null : Thread.currentThread();
  }

  /** It is asked for its {@link Attachment#sequencer}, and about nothing else. */
  public void attach(Thread thread, Attachment attachment) {
    attached.put(thread, attachment);
  }

  /** Takes back an attachment, unless another has replaced it. */
  public void detach(Thread thread, Attachment attachment) {
    attached.remove(thread, attachment);
  }

  @Nullable Sequencer sequencer() {
    return !attached.isEmpty() && attached.get(Thread.currentThread()) instanceof Attachment own
        ? own.sequencer()
        : null;
  }
}
