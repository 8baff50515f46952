import dev.troupe.node.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;

/** COUNT MILLIS BY_TOPIC: processes that compute for each job, beside a quick subscriber of another topic. */
public class Computing {
  public record Job(long at) {}

  public static void main(String[] a) throws Exception {
    int count = Integer.parseInt(a[0]), millis = Integer.parseInt(a[1]);
    boolean byTopic = Boolean.parseBoolean(a[2]);
    Node node = Node.builder().unsafeSingleCopy().messages(Job.class).start().awaitReady(Duration.ofSeconds(60));
    Topics<Job> topics = node.topics("t", Job.class);
    var suspendedAt = new AtomicLong();
    var suspendedFor = new AtomicLong();
    var slowest = new AtomicLong();
    Pid<Event<Job>> quick = node.spawn((_, e) -> {
      long now = System.nanoTime();
      if (e instanceof Event.Suspended) suspendedAt.compareAndSet(0, now);
      if (e instanceof Event.Live && suspendedAt.get() != 0) suspendedFor.addAndGet(now - suspendedAt.getAndSet(0));
      if (e instanceof Event.Published<Job> it) slowest.accumulateAndGet(now - it.message().at(), Math::max);
    });
    topics.get("quick").subscribe(quick, From.now(), e -> e);
    var workers = new ArrayList<Pid<Job>>();
    for (int i = 0; i < count; i++) {
      Pid<Job> worker = node.spawn((_, job) -> {
        for (long end = System.nanoTime() + millis * 1_000_000L; job.at() != 0 && System.nanoTime() < end; ) Thread.onSpinWait();
      });
      workers.add(worker);
      if (byTopic) topics.get("jobs").subscribe(worker, From.now(), e -> e instanceof Event.Published<Job> it ? it.message() : new Job(0));
    }
    Thread.sleep(2000);
    for (long end = System.nanoTime() + 25_000_000_000L; System.nanoTime() < end; Thread.sleep(100)) {
      topics.get("quick").publish(new Job(System.nanoTime()));
      if (byTopic) topics.get("jobs").publish(new Job(1));
      else workers.forEach(it -> it.send(new Job(1)));
    }
    long open = suspendedAt.get() == 0 ? 0 : System.nanoTime() - suspendedAt.get();
    System.out.println("RESULT " + (suspendedFor.get() + open) / 1_000_000 + " " + slowest.get() / 1_000_000 + " " + (open > 0));
    Runtime.getRuntime().halt(0);
  }
}
