package dev.troupe.names.runtime;

import dev.troupe.names.directory.Occupant;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Attachment;

/** What ties a process to a name: it is checked before all that the process does. */
abstract class Tenure implements Attachment, Occupant {
  final Desk desk;
  final String name;

  Tenure(Desk desk, String name) {
    this.desk = desk;
    this.name = name;
  }

  abstract Pid<?> pid();

  @Override
  public final long number() {
    return pid().number();
  }

  @Override
  public final boolean isAlive() {
    return desk.engine.isAlive(pid());
  }

  @Override
  public final void evict(Reason reason) {
    AnyPid.of(pid()).terminate(reason);
  }
}
