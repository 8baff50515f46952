package dev.troupe.log.runtime;

import dev.troupe.log.holder.OpenLog;
import dev.troupe.log.wire.Head;
import dev.troupe.process.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * An operator's write of a name's state. It opens the log as a next holder would, which fences off
 * the present one, and saves once.
 *
 * <p>Invariant: it changes nothing of the head that it has found but the state.
 */
final class Overwrite implements OpenLog.Owner {
  private final OpenLog log;
  private final Bytes state;
  private final Predicate<Bytes> isExpected;
  private final CompletableFuture<Head> replaced;
  private Head found = Head.NONE;
  private boolean isSaving;

  private Overwrite(LogContext logContext, String name, Bytes state, Predicate<Bytes> isExpected) {
    this.state = state;
    this.isExpected = isExpected;
    replaced = logContext.newFuture();
    log = new OpenLog(logContext.holder, name, this);
  }

  static CompletableFuture<Head> start(
      LogContext logContext, String name, Bytes state, Predicate<Bytes> isExpected) {
    var overwrite = new Overwrite(logContext, name, state, isExpected);
    logContext.post(overwrite.log::open);
    return overwrite.replaced;
  }

  /** Once it has opened the log, a higher ballot may stand for a save that it has not seen. */
  @Override
  public boolean holdsName() {
    return !isSaving;
  }

  @Override
  public Head adopt(Head highest) {
    found = highest;
    return highest;
  }

  @Override
  public void onOpened(Bytes present) {
    if (isExpected.test(present)) {
      isSaving = true;
      log.commit(found.withState(state), true);
    } else {
      log.close();
      fail("It has changed since then, and is left as it is");
    }
  }

  @Override
  public void onCommitted() {
    log.close();
    replaced.complete(found);
  }

  @Override
  public void onFailed(String why) {
    fail((isSaving ? "It may or may not have been stored: " : "It is left as it is: ") + why);
  }

  private void fail(String why) {
    replaced.completeExceptionally(new IllegalStateException(why));
  }
}
