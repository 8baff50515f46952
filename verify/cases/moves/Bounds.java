import dev.troupe.process.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Small mailboxes, filled only by `offer`. */
public class Bounds extends App {
  sealed interface Msg {}
  record Job(String body) implements Msg {}

  static void work(long micros) { for (long end = System.nanoTime() + 1000 * micros; System.nanoTime() < end; ) Thread.onSpinWait(); }
  static SpawnOptions limited(int messages) { return SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(messages, 128 << 20)); }
  static void declare() {}
  static long offer(Recipient<Msg> to, int threads, int seconds, java.util.function.BooleanSupplier over) throws Exception {
    var sent = new LongAdder(); long end = System.nanoTime() + seconds * 1_000_000_000L; var all = new ArrayList<Thread>();
    for (int i = 0; i < threads; i++) all.add(Thread.ofPlatform().start(() -> {
      while (System.nanoTime() < end && !over.getAsBoolean()) if (to.offer(new Job(""), ms(1000))) sent.increment();
    }));
    for (var it : all) it.join();
    return sent.sum();
  }
  /** LIMIT THREADS SECONDS: threads, like those of a web server, offer to one local process. */
  static Object local(String[] a) throws Exception {
    Pid<Msg> pid = node.spawn((_, _) -> work(50), limited(Integer.parseInt(a[0])));
    var down = node.whenDown(pid);
    long sent = offer(pid, Integer.parseInt(a[1]), Integer.parseInt(a[2]), down::isDone);
    sleep(200);
    return "ok " + down.getNow(null) + " after " + sent + " offers";
  }
}
