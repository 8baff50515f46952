import dev.troupe.names.*;
import dev.troupe.process.*;

/** Entities that are given more jobs than they can do before their node exits. */
public class Backlog extends App {
  sealed interface Msg {}
  record Job(int number, int millis, String load) implements Msg {}
  static KeepAlive<Msg> clerks;
  static void declare() {
    clerks = node.keepAlive("clerk", id -> (_, m) -> {
      var job = (Job) m;
      if (name.equals("n3")) sleep(job.millis);
      event("DONE " + id + " " + job.number);
    });
  }
  static Object start(String[] a) { clerks.get(a[0]).start(Placement.on("n3")).join(); return "ok"; }
  /** ID FROM TO MILLIS BYTES: a job takes that long on n3, and no time elsewhere. */
  static Object send(String[] a) {
    for (int i = Integer.parseInt(a[1]); i < Integer.parseInt(a[2]); i++)
      clerks.get(a[0]).send(new Job(i, Integer.parseInt(a[3]), "x".repeat(Integer.parseInt(a[4]))));
    return "ok";
  }
}
