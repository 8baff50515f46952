package dev.troupe.log.runtime;

import dev.troupe.log.holder.OpenLog;
import dev.troupe.process.Bytes;
import dev.troupe.process.WorkClass;
import java.util.concurrent.CompletableFuture;

/** One read of a head by a node that does not hold its name. */
record HeadRead(LogContext logContext, WorkClass workClass, CompletableFuture<Boolean> isEmpty)
    implements OpenLog.Owner {
  static CompletableFuture<Boolean> isEmpty(LogContext logContext, String name) {
    var peek = new HeadRead(logContext, WorkClass.current(), logContext.newFuture());
    logContext.post(new OpenLog(logContext.holder, name, peek)::peek);
    return peek.isEmpty;
  }

  @Override
  public boolean holdsName() {
    return false;
  }

  @Override
  public void onOpened(Bytes state) {
    answer(true);
  }

  @Override
  public void onCommitted() {
    throw new IllegalStateException("A peek commits nothing");
  }

  @Override
  public void onFailed(String why) {
    answer(false);
  }

  /** The caller's stages must not run on the protocol's thread. */
  private void answer(boolean answer) {
    workClass.run(() -> logContext.engine.execute(() -> isEmpty.complete(answer)));
  }
}
