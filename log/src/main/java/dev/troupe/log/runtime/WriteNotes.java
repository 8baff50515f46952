package dev.troupe.log.runtime;

import dev.troupe.log.holder.OpenLog;
import dev.troupe.process.Bytes;
import dev.troupe.state.author.Author;
import dev.troupe.state.author.NoteLog;
import java.util.concurrent.CompletableFuture;

/** The log in which shared state notes a kept process's writes, apart from its saved state. */
final class WriteNotes implements NoteLog, OpenLog.Owner {
  private final LogContext logContext;
  private final Author author;
  private final OpenLog log;
  private volatile CompletableFuture<Bytes> call = new CompletableFuture<>();

  WriteNotes(LogContext logContext, Author author) {
    this.logContext = logContext;
    this.author = author;
    log = OpenLog.beside(logContext.holder, author.name(), this);
  }

  @Override
  public CompletableFuture<Bytes> load() {
    return begin(log::read);
  }

  @Override
  public CompletableFuture<?> save(Bytes notes) {
    return begin(() -> log.commit(notes));
  }

  private CompletableFuture<Bytes> begin(Runnable step) {
    var begun = new CompletableFuture<Bytes>();
    call = begun;
    logContext.post(step);
    return begun;
  }

  @Override
  public boolean holdsName() {
    return author.holdsName();
  }

  @Override
  public void onOpened(Bytes state) {
    call.complete(state);
  }

  @Override
  public void onCommitted() {
    call.complete(Bytes.EMPTY);
  }

  @Override
  public void onFailed(String why) {
    call.completeExceptionally(new IllegalStateException(why));
  }
}
