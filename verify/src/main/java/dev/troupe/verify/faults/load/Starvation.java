package dev.troupe.verify.faults.load;

import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Asks Linux how long each thread has waited for a core. Beats cannot show that: the kernel favours
 * a thread that mostly sleeps, so they stay punctual while a busy thread gets a tenth of a core.
 */
final class Starvation implements Runnable {
  private final Recorder recorder;
  private Map<String, Long> waitedMicros = Map.of();
  private long since;

  Starvation(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void run() {
    var waited = new HashMap<String, Long>();
    long longest = 0;
    for (File thread :
        Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
      try {
        long micros = Long.parseLong(read(thread, "schedstat").split(" ")[1]) / 1_000;
        waited.put(thread.getName(), micros);
        long lately = micros - waitedMicros.getOrDefault(thread.getName(), micros);
        if (lately > longest && read(thread, "comm").startsWith("troupe-")) {
          longest = lately;
        }
      } catch (IOException _) {
        // The thread has ended, or this kernel does not say, which excuses nothing.
      }
    }
    long now = recorder.now();
    if (2 * longest > now - since) {
      recorder.record(new Fact.Starved(since, longest));
    }
    waitedMicros = waited;
    since = now;
  }

  private static String read(File thread, String file) throws IOException {
    return Files.readString(thread.toPath().resolve(file));
  }
}
