package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.message.Messages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A send that a worker makes later on a caller's behalf, once its receivers are known.
 *
 * <p>Invariant: it overtakes nothing that the caller had sent before. Whatever of that has not left
 * yet is with the caller's {@link Sequencer}, and so this passes through the same one. It bears the
 * caller's number, so that its loss fires the watches between the caller and a receiver.
 */
public final class DeferredSend {
  private final long sender;
  private final @Nullable Sequencer earlier;

  private DeferredSend(long sender, @Nullable Sequencer earlier) {
    this.sender = sender;
    this.earlier = earlier;
  }

  /** For the calling process or thread. */
  public static DeferredSend ofCaller(Engine engine) {
    Turn caller = Turn.ofCaller();
    return new DeferredSend(caller.sender(), caller.sequencer(engine.nobody()));
  }

  /** Like {@link Engine#sendAll}. Any thread may call it, also after the caller's end. */
  public <M> void sendAll(List<Pid<M>> receivers, M message) {
    if (earlier == null) {
      Turn.ofCaller().sendAllFrom(sender, receivers, message);
      return;
    }
    int bytes = Messages.weigh(message);
    // Remote first: if the message cannot be encoded, nobody gets it.
    for (boolean local : new boolean[] {false, true}) {
      List<Pid<M>> free = new ArrayList<>();
      for (Pid<M> receiver : receivers) {
        if (receiver instanceof LocalPid == local
            && !earlier.takes(AnyPid.of(receiver), message, bytes, false)) {
          free.add(receiver);
        }
      }
      Turn.ofCaller().sendAllFrom(sender, free, message);
    }
  }
}
