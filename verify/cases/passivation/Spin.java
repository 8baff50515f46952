import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Entities whose `onIdle` stops in a callback. Nobody sends them anything after the first call. */
public class Spin extends Mix {
  record Do(Pid<String> reply) {}
  static KeepAlive<Do> kind; static final ConcurrentMap<String, AtomicInteger> idles = new ConcurrentHashMap<>(), stops = new ConcurrentHashMap<>();
  static AtomicInteger of(ConcurrentMap<String, AtomicInteger> m, String id) { return m.computeIfAbsent(id, _ -> new AtomicInteger()); }
  record Sleeper(String id) implements Behavior<Do> {
    public void onMessage(Context<Do> self, Do d) { if (d.reply != null) { d.reply.send(node.id().name()); self.idleTimeout(ms(200)); } }
    public void onIdle(Context<Do> self) {
      of(idles, id).incrementAndGet();
      Context.Callback<Object> stop = _ -> { of(stops, id).incrementAndGet(); self.stop(); };
      switch (id.replaceAll("[0-9]", "")) {
        case "ended" -> { var s = node.state().counter("price").subscribe(self.pid(), _ -> new Do(null)); s.catchUp().whenComplete((_, _) -> s.close()); self.onComplete(s.ended(), stop::accept); }
        case "caught-up" -> { var s = node.state().counter("price").subscribe(self.pid(), _ -> new Do(null)); self.onComplete(s.catchUp().whenComplete((_, _) -> s.close()), stop::accept); }
        case "home" -> self.onComplete(kind.get(id).moveTo(node.id().name()), stop::accept, stop::accept);
        case "nowhere" -> self.onComplete(kind.get(id).moveTo("n9"), stop::accept, stop::accept);
        default -> self.onComplete(CompletableFuture.completedFuture(0), stop::accept);
      }
    }
  }
  static Object wake(String[] a) { return kind.get(a[0]).<String>ask(Do::new, ms(9000)).join(); }
  static Object counts(String[] a) throws Exception { return of(idles, a[0]) + " " + of(stops, a[0]) + " " + String.valueOf(kind.get(a[0]).whereIs().get()).replace(' ', '_'); }
  static void begin() { node.cluster().register(Do.class); kind = node.keepAlive("sleeper", Sleeper::new); }
}
