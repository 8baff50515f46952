package dev.troupe.process.runtime;

/**
 * A process's messages by name that were dropped without its learning of that. It learns by {@code
 * onUndelivered}, or by the {@code Down} of a name, which speaks for all that it had sent by then.
 * Thread-safe.
 */
final class UnheardDrops {
  private long count;
  private boolean hasHeardADown;
  private long heardUntil;

  synchronized void onDropped(long sentAt) {
    if (!hasHeardADown || sentAt - heardUntil >= 0) {
      count++;
    }
  }

  synchronized void onTakenBack() {
    count = Math.max(0, count - 1);
  }

  synchronized void onDownOfAName(long now) {
    count = 0;
    hasHeardADown = true;
    heardUntil = now;
  }

  synchronized boolean hasAny() {
    return count > 0;
  }
}
