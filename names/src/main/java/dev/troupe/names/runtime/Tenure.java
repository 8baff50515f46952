package dev.troupe.names.runtime;

import dev.troupe.names.directory.Occupant;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.Labelled;
import jdk.jfr.FlightRecorder;
import org.jspecify.annotations.Nullable;

/** What ties a process to a name: it is checked before all that the process does. */
abstract class Tenure implements Attachment, Labelled, Occupant {
  final NamesClient client;
  final String name;

  Tenure(NamesClient client, String name) {
    this.client = client;
    this.name = name;
  }

  abstract Pid<?> pid();

  abstract void onDeath(Pid<?> dead, Reason reason);

  /** False while the process is only asking for the name. */
  boolean hasWon() {
    return true;
  }

  @Override
  public final void release(Pid<?> pid, Reason reason) {
    if (reason == Reason.NAME_LOST) {
      client.namesLost.increment();
      if (FlightRecorder.isInitialized()) {
        var event = new NameLost();
        event.name = name;
        event.pid = pid.toString();
        event.commit();
      }
    }
    onDeath(pid, reason);
  }

  @Override
  public final String label() {
    return name;
  }

  @Override
  public final @Nullable String clusterName() {
    return hasWon() ? name : null;
  }

  @Override
  public final long number() {
    return pid().number();
  }

  @Override
  public final boolean isAlive() {
    return client.engine.isAlive(pid());
  }

  @Override
  public final void evict(Reason reason) {
    client.engine.evict(pid(), reason);
  }
}
