package dev.troupe.testkit.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Starts processes that die with this one. On Linux the kernel sees to it, even if this one is
 * killed and they are paused. Elsewhere a shutdown hook does what it can.
 */
final class Nursery {
  /** The kernel kills a child when the <em>thread</em> that started it ends, so this never does. */
  private static final ExecutorService PARENT =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("nursery").daemon().factory());

  private static final Set<Process> LIVING = ConcurrentHashMap.newKeySet();

  private static boolean hooked;

  private Nursery() {}

  /** The last words before a command, since entering a user namespace clears their effect. */
  static List<String> tied(List<String> command) {
    var words = new ArrayList<String>();
    Tools.find("setpriv").ifPresent(tool -> words.addAll(List.of(tool, "--pdeathsig", "KILL")));
    words.addAll(command);
    return words;
  }

  static Process start(ProcessBuilder builder) {
    hookOnce();
    try {
      return PARENT.submit(() -> startNow(builder)).get();
    } catch (ExecutionException failure) {
      throw new LocalClusterException("could not start " + builder.command().getFirst(), failure);
    } catch (InterruptedException interruption) {
      throw LocalClusterException.interrupted(interruption);
    }
  }

  /** Not in an initializer, where an exit that has already begun would turn into an Error. */
  private static synchronized void hookOnce() {
    if (!hooked) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> LIVING.forEach(Process::destroyForcibly)));
      hooked = true;
    }
  }

  private static Process startNow(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    LIVING.add(process);
    process.onExit().thenAccept(LIVING::remove);
    return process;
  }
}
