import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Entities whose `onIdle` waits for something, and mostly stops in the callback. */
public class Rest extends Mix {
  record Do(Pid<String> reply) {}
  static KeepAlive<Do> kind, brief; static final ConcurrentMap<String, AtomicInteger> counts = new ConcurrentHashMap<>();
  static void count(String what) { counts.computeIfAbsent(what, _ -> new AtomicInteger()).incrementAndGet(); }
  static String next() { return node.id().name().equals("n1") ? "n2" : "n1"; }
  static class Sleeper implements Behavior<Do> {
    final String id; dev.troupe.state.Subscription prices;
    Sleeper(String id) { this.id = id; }
    dev.troupe.state.Subscription follow(Context<Do> self) { return node.state().counter("price").subscribe(self.pid(), _ -> new Do(null)); }
    public void onMessage(Context<Do> self, Do d) { if (d.reply != null) { d.reply.send("here"); self.idleTimeout(ms(20)); } }
    public void onStop(Context<Do> self, Reason why) { count(id + " stops " + why); }
    public void onIdle(Context<Do> self) {
      count(id + " idles"); Context.Callback<Object> stop = _ -> self.stop(), nothing = _ -> {};
      switch (id.replaceAll("[0-9]", "")) {
        case "home" -> self.onComplete(kind.get(id).moveTo(node.id().name()), stop::accept, stop::accept);
        case "nowhere" -> self.onComplete(kind.get(id).moveTo("n9"), stop::accept, stop::accept);
        case "first" -> self.onComplete(kind.get(id).moveTo("n1"), stop::accept, stop::accept);
        case "away" -> self.onComplete(kind.get(id).moveTo(next()), stop::accept, stop::accept);
        case "awaynoop" -> self.onComplete(kind.get(id).moveTo(next()), nothing::accept, nothing::accept);
        case "awaybare" -> kind.get(id).moveTo(next());
        case "awayself" -> { self.onComplete(kind.get(id).moveTo(next()), nothing::accept, nothing::accept); self.stop(); }
        case "halt" -> self.onComplete(kind.get(id).stop(), nothing::accept, nothing::accept);
        case "haltbare" -> kind.get(id).stop();
        case "haltself" -> { self.onComplete(kind.get(id).stop(), nothing::accept, nothing::accept); self.stop(); }
        case "where" -> self.onComplete(kind.get(id).whereIs(), stop::accept, stop::accept);
        case "ended" -> { var s = follow(self); s.catchUp().whenComplete((_, _) -> s.close()); self.onComplete(s.ended(), stop::accept); }
        case "chain" -> { var s = follow(self); self.onComplete(s.ended(), _ -> self.onComplete(kind.get(id).whereIs(), stop::accept)); self.onComplete(s.catchUp(), _ -> s.close()); }
        case "watch" -> { if (prices == null) self.onComplete((prices = follow(self)).ended(), nothing::accept); }
        case "unwatched" -> { if (prices == null) prices = follow(self); }
        case "watchstop" -> { if (prices == null) self.onComplete((prices = follow(self)).ended(), nothing::accept); self.stop(); }
        default -> self.stop();
      }
    }
  }
  /** ID SECONDS */
  static Object pings(String[] a) {
    var seen = new TreeMap<String, Integer>(); var took = new ArrayList<Long>();
    for (long end = now() + 1000 * Long.parseLong(a[1]); now() < end; ) {
      long t = now();
      seen.merge(kind.get(a[0]).<String>ask(Do::new, ms(5000)).handle((v, f) -> f == null ? v : "LOST_" + (f instanceof CallFailedException c ? c.reason() : f)).join(), 1, Integer::sum);
      took.add(now() - t); java.util.concurrent.locks.LockSupport.parkNanos(15_000_000 + any(20_000_000));
    }
    Collections.sort(took); return a[0] + seen + " median_ms=" + took.get(took.size() / 2) + " most_ms=" + took.getLast() + " slow=" + took.stream().filter(t -> t > 900).count();
  }
  /** KIND ID WHAT [NODE] */
  static Object act(String[] a) {
    var it = (a[0].equals("brief") ? brief : kind).get(a[1]); long t = now();
    Object v = switch (a[2]) { case "ping" -> it.<String>ask(Do::new, ms(5000)).join(); case "move" -> it.moveTo(a[3]).join(); case "stop" -> it.stop().join(); default -> it.whereIs().join(); };
    return String.valueOf(v).replace(' ', '_') + " " + (now() - t);
  }
  static Object counts(String[] a) { return new TreeMap<>(counts); }
  static void begin() { node.cluster().register(Do.class); kind = node.keepAlive("sleeper", Sleeper::new); brief = node.keepAlive("brief", Sleeper::new, KeepAliveOptions.DEFAULT.withIdleTimeout(ms(500))); }
}
