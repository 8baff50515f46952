package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/** Lincheck tries the interleavings, always the same ones. */
class SharedLoopRacesTest {
  private static final int INTERLEAVINGS = 1500;

  /** Counts tasks, as an event loop would queue and run them. */
  private static final class Loop {
    final WorkPermit<String> permit = new WorkPermit<>("own thread");
    final AtomicInteger queued = new AtomicInteger();
    final AtomicInteger holders = new AtomicInteger();
    volatile boolean overlapped;

    void add() {
      queued.incrementAndGet();
      permit.request();
    }

    void serve(String taker) {
      if (permit.takeIfWanted(taker)) {
        if (holders.incrementAndGet() > 1) {
          overlapped = true;
        }
        queued.set(0);
        holders.decrementAndGet();
        permit.release();
      }
    }

    Runnable addAndServe(String taker, boolean asksAgain) {
      return () -> {
        add();
        do {
          serve(taker);
        } while (asksAgain && permit.isUpForTaking());
      };
    }
  }

  @Test
  void noTaskIsLeftAndNoTwoHoldTheLoop() {
    serveByThree(true);
  }

  @Test
  void aTaskIsLeftIfAHolderDoesNotAskAgain() {
    assertThatThrownBy(() -> serveByThree(false)).hasStackTraceContaining("a task is left");
  }

  @Test
  void filesAreClosedOnceAndNeverDuringAUse() {
    Lincheck.runConcurrentTest(
        INTERLEAVINGS,
        () -> {
          var freed = new AtomicInteger();
          var freedInUse = new AtomicInteger();
          var uses = new UseCount(freed::incrementAndGet);
          Runnable use =
              () -> {
                if (uses.begin()) {
                  freedInUse.addAndGet(freed.get());
                  uses.end();
                }
              };
          Runnable close =
              () -> {
                if (uses.begin()) {
                  uses.close();
                  uses.end();
                }
              };
          together(use, close, close);
          check(freed.get() == 1 && freedInUse.get() == 0, "freed at the wrong time");
        });
  }

  private static void serveByThree(boolean asksAgain) {
    Lincheck.runConcurrentTest(
        INTERLEAVINGS,
        () -> {
          var loop = new Loop();
          loop.permit.release();
          together(
              loop.addAndServe("a", asksAgain),
              loop.addAndServe("b", asksAgain),
              loop.addAndServe("c", asksAgain));
          check(!loop.overlapped, "two held it");
          check(loop.queued.get() == 0, "a task is left");
        });
  }

  private static void together(Runnable... bodies) {
    var threads = new Thread[bodies.length];
    for (int i = 0; i < bodies.length; i++) {
      threads[i] = new Thread(bodies[i]);
      threads[i].start();
    }
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
  }

  /** AssertJ's own steps would be interleaved too. */
  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
