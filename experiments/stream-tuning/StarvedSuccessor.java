import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * How long does a platform thread wait for a free lock, when a virtual thread is ahead of it in the
 * lock's queue and every carrier spins for 3 s? Run with: java StarvedSuccessor.java
 */
public class StarvedSuccessor {
  public static void main(String[] arguments) throws Exception {
    Object monitor = new Object();
    measure("synchronized", task -> { synchronized (monitor) { task.run(); } });
    var lock = new ReentrantLock();
    measure("ReentrantLock", task -> { lock.lock(); try { task.run(); } finally { lock.unlock(); } });
  }

  static void measure(String name, Consumer<Runnable> locked) throws Exception {
    Thread.ofPlatform().start(() -> locked.accept(() -> LockSupport.parkNanos(300_000_000)));
    Thread.sleep(50);
    Thread.ofVirtual().start(() -> locked.accept(() -> {}));
    Thread.sleep(50);
    long start = System.nanoTime();
    for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
      Thread.ofVirtual().start(() -> { while (System.nanoTime() - start < 3_000_000_000L) {} });
    }
    locked.accept(() -> {});
    System.out.println(name + ": waited " + (System.nanoTime() - start) / 1_000_000 + " ms for a lock held 200 ms");
    Thread.sleep(3_000);
  }
}
