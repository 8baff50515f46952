package dev.troupe.cluster.simulation.processes;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.Caller;
import org.jspecify.annotations.Nullable;

/** What a {@link Correspondent} gets. */
public sealed interface Message {
  /** From another process. The id is its place in the {@link History}; a call has a reply. */
  record Note(int id, @Nullable Pid<Reply> reply, @Nullable Ballast ballast) implements Message {}

  /** What makes a note one that a worker has to decode, so that other frames can overtake it. */
  sealed interface Ballast {}

  /** Too large for the network's thread. */
  record Bulk(Bytes bytes) implements Ballast {}

  /** Not plain. Its constructor takes so long on the worker that decodes it. */
  record Delay(long nanos) implements Ballast {
    public Delay {
      if (Caller.currentProcess() == null) {
        new Wait().await(nanos);
      }
    }
  }

  /** From its own timer: time to do something. */
  record Tick() implements Message {}

  /** From its own timer, or because a node has come within reach: time to watch again. */
  record Renew() implements Message {}

  /** From the scenario: that participant has this moment begun to watch it, so write to it. */
  record Prompt(int participant) implements Message {}

  /** The answer to the note {@code call}. It has a place in the history too. */
  record Reply(int id, int call) {}
}
