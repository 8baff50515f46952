package dev.troupe.process.runtime;

import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskThread;
import dev.troupe.process.spi.HandlerShortcut;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DirectTurn} of one mailbox entry to several processes: one task, which reads their
 * objects ahead and then gives each an ordinary turn.
 *
 * <p>Invariant: each process here has been claimed, so nobody else schedules it, and gets its turn
 * exactly once. The pass belongs to one thread at a time. During a turn it is {@linkplain
 * TaskThread#switchTo set aside}, so that another worker goes on with it if the handler takes long.
 */
final class Pass implements Task {
  /** Their objects fit into the nearest cache, and through sockets they take under 0.5 ms. */
  private static final int MOST = 32;

  private static final int USUAL = 8;

  private final EngineCore engine;
  private final MailboxEntry entry;
  private final @Nullable HandlerShortcut shortcut;

  /** For each receiver the {@link ReceiverRows} that it is in, or else the process itself. */
  private @Nullable Object[] receivers = new Object[USUAL];

  private byte[] rowOf = new byte[USUAL];
  private int size;
  private int next;

  Pass(EngineCore engine, MailboxEntry entry, @Nullable HandlerShortcut shortcut) {
    this.engine = engine;
    this.entry = entry;
    this.shortcut = shortcut;
    engine.budget.addPass(entry);
  }

  void add(Object rowsOrProcess, int row) {
    if (size == receivers.length) {
      receivers = Arrays.copyOf(receivers, MOST);
      rowOf = Arrays.copyOf(rowOf, MOST);
    }
    receivers[size] = rowsOrProcess;
    rowOf[size++] = (byte) (row / ReceiverRows.WIDTH);
  }

  @Override
  public boolean isWorthAWakeUp() {
    return isFull();
  }

  @Override
  public int owedSince() {
    return entry.date;
  }

  boolean isFull() {
    return size == MOST;
  }

  @Override
  public void run(TaskThread worker) {
    Turn turn = Turn.of(worker);
    turn.readAhead = readAhead();
    for (boolean isMine = true; isMine; ) {
      Object receiver = Objects.requireNonNull(receivers[next]);
      receivers[next] = null; // A busy run queue does not clear its slots.
      int row = ReceiverRows.WIDTH * rowOf[next++];
      @Nullable Object[] rows = receiver instanceof Object[] lent ? lent : null;
      var process = (Process<?>) Objects.requireNonNull(rows != null ? rows[row] : receiver);
      isMine = next < size;
      if (!isMine) {
        engine.budget.remove(entry.bytes, 0);
      }
      if (worker.switchTo(process, isMine ? this : null)) {
        process.run(worker, entry, shortcut, rows, row);
        isMine = isMine && worker.takeWhatIsAside() != null;
      } else {
        engine.scheduler.submit(new DirectTurn(process, entry));
      }
    }
  }

  private int readAhead() {
    int sum = 0;
    for (int index = next; index < size; index++) {
      if (receivers[index] instanceof Object[] rows) {
        int row = ReceiverRows.WIDTH * rowOf[index];
        sum +=
            ReceiverRows.readAhead(rows[row])
                + (shortcut != null ? shortcut.readAhead(rows, row) : 0);
      } else if (receivers[index] instanceof Process<?> process) {
        sum += process.readAhead() + ReceiverRows.touch(process.behavior());
      }
    }
    return sum;
  }
}
