package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;

/** A local pid with no process behind it. It takes part in no link and heeds no exit signal. */
class PseudoPid<M> extends LocalPid<M> {
  PseudoPid(EngineCore engine) {
    super(engine);
  }

  /** Stands for a process that is gone. */
  static <M> PseudoPid<M> dead(EngineCore engine, long number) {
    return new PseudoPid<M>(engine).buriedAs(number);
  }

  /**
   * Stands for a call that is over. It keeps its caller, so that it is encoded as it always was.
   */
  static PseudoPid<?> deadReply(EngineCore engine, long number, AnyPid<?> caller) {
    return new PseudoPid<>(engine) {
      @Override
      public AnyPid<?> process() {
        return caller;
      }
    }.buriedAs(number);
  }

  final PseudoPid<M> buriedAs(long number) {
    this.number = number;
    markBuried();
    return this;
  }

  @Override
  public void deliver(M message, int bytes) {}

  @Override
  public final boolean linkFrom(AnyPid<?> other) {
    return false;
  }

  @Override
  public final void unlinkFrom(AnyPid<?> other) {}

  @Override
  public final void linkBroken(AnyPid<?> other, Reason reason) {}

  @Override
  public final void exitFrom(AnyPid<?> sender, Reason reason) {}

  @Override
  public void terminate(Reason reason) {}
}
