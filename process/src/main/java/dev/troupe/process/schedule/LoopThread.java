package dev.troupe.process.schedule;

/**
 * A thread that holds a {@link SharedLoop}.
 *
 * @param kernelId Linux's id of the thread, or of the carrier to which it is pinned
 */
public record LoopThread(Thread thread, int kernelId) {
  static LoopThread ofCaller() {
    return new LoopThread(Thread.currentThread(), LinuxThreads.idOfCaller());
  }
}
