import dev.troupe.names.*;
import dev.troupe.process.*;
import java.time.Duration;

/** Entities that are cut short in a move. A job takes its time on the nodes that it names. */
public class Heirs extends App {
  sealed interface Msg {}
  record Job(int number, int millis, String slowOn, String load) implements Msg {}
  static KeepAlive<Msg> clerks;
  static void declare() {
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing().withStopTimeout(Duration.ofSeconds(Long.getLong("stop", 30)));
    clerks = node.keepAlive("clerk", id -> new Behavior<Msg>() {
      public void onStart(Context<Msg> self) { event("START " + id + " " + name); }
      public void onMessage(Context<Msg> self, Msg m) {
        var job = (Job) m;
        if (job.slowOn.contains(name)) sleep(job.millis);
        event("DONE " + id + " " + job.number);
      }
    }, options);
  }
  static Object start(String[] a) { clerks.get(a[0]).start(Placement.on(a[1])).join(); return "ok"; }
  static Object stop(String[] a) { return clerks.get(a[0]).stop().join(); }
  static Object move(String[] a) { return clerks.get(a[0]).moveTo(a[1]).join(); }
  static Object watch(String[] a) {
    node.spawn(new Behavior<String>() {
      public void onStart(Context<String> self) { self.monitor(clerks.get(a[0])); }
      public void onMessage(Context<String> self, String m) {}
      public void onDown(Context<String> self, Down down) { event("DOWN " + a[0] + " " + down.reason()); onStart(self); }
    });
    return "ok";
  }
  /** ID send|offer FROM TO MILLIS SLOW-ON BYTES */
  static Object feed(String[] a) {
    for (int i = Integer.parseInt(a[2]); i < Integer.parseInt(a[3]); i++) {
      var job = new Job(i, Integer.parseInt(a[4]), a[5], "x".repeat(Integer.parseInt(a[6])));
      if (a[1].equals("send")) clerks.get(a[0]).send(job);
      else while (!clerks.get(a[0]).offer(job, Duration.ofSeconds(1))) {}
      event("SENT " + a[0] + " " + i);
    }
    return "ok";
  }
}
