import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.process.supervision.*;
import dev.troupe.state.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

public class Ends extends App {
  sealed interface Msg {}
  record Do(String what, Pid<String> reply) implements Msg {}
  static Map<String, KeepAlive<Msg>> kinds = new TreeMap<>();
  record Thing(String id, Saved<Long> saved) implements Behavior<Msg> {
    public void onMessage(Context<Msg> self, Msg m) {
      Do d = (Do) m;
      if (d.what.equals("end")) { d.reply.send("ok"); self.stop(); }
      else if (saved != null) self.onComplete(saved.save(saved.get() + 1), _ -> { if (d.reply != null) d.reply.send("ok"); });
      else if (d.reply != null) d.reply.send("ok");
    }
    public void onStop(Context<Msg> self, Reason r) { if (id.hashCode() % 7 == 0) sleep(300); }
  }
  /** Is linked to the hub of its id. It traps exits only so that onStop runs, and passes the reason on. */
  record Spoke(String id, boolean traps) implements Behavior<Msg> {
    public void onStart(Context<Msg> self) { self.trapExits(traps); self.link(kinds.get("p").get(id).reach().join()); }
    public void onMessage(Context<Msg> self, Msg m) { self.onComplete(new CompletableFuture<String>().completeOnTimeout("", 3, TimeUnit.SECONDS), _ -> {}); ((Do) m).reply.send("ok"); }
    public void onExit(Context<Msg> self, Exit e) { self.stop(e.reason()); }
  }
  static void declare() {
    kinds.put("p", node.keepAlive("p", id -> new Thing(id, null)));
    kinds.put("s", node.keepSaved("s", Long.class, 0L, s -> new Thing(s.id(), s)));
    kinds.put("t", node.keepAlive("t", id -> new Spoke(id, true)));
    kinds.put("u", node.keepAlive("u", id -> new Spoke(id, false)));
  }
  static Kept<Msg> kept(String id) { return kinds.get(id.substring(0, 1)).get(id.substring(1)); }
  static Object op(String[] a) {
    var k = kept(a[1]);
    switch (a[0]) {
      case "start" -> k.start().join();
      case "on" -> k.start(Placement.on(a[2])).join();
      case "stop" -> k.stop().join();
      case "use" -> k.<String>call(r -> new Do("use", r), ms(12000));
      case "end" -> { var p = k.reach().join(); var down = node.whenDown(p); p.<String>call(r -> new Do("end", r), ms(12000)); if (down.join() != Reason.NORMAL) return "no"; }
    }
    return "ok";
  }
  static Object ids(String[] a) { var b = new StringBuilder("ok"); kinds.forEach((k, v) -> v.localIds(1000000).join().forEach(i -> b.append(" " + k + i))); return b; }
  static Object close(String[] a) { node.close(); Runtime.getRuntime().halt(0); return ""; }

  static AtomicInteger starts = new AtomicInteger(); static volatile Pid<String> first;
  /** COUNT ID: ONE_FOR_ALL over workers that each report to an entity once a second. */
  static Object team(String[] a) {
    var specs = new ChildSpec[Integer.parseInt(a[0]) + 1];
    specs[0] = ChildSpec.worker("store", () -> new Behavior<String>() {
      public void onStart(Context<String> self) { self.trapExits(true); first = self.pid(); starts.incrementAndGet(); }
      public void onMessage(Context<String> self, String m) { throw new IllegalStateException("on purpose"); }
      public void onStop(Context<String> self, Reason r) { event("store stopped " + r); }
    });
    for (int i = 1; i < specs.length; i++) specs[i] = ChildSpec.worker("w" + i, () -> new Behavior<String>() {
      public void onStart(Context<String> self) { self.sendAfter(ms(1000), ""); }
      public void onMessage(Context<String> self, String m) { kept(a[1]).send(new Do("use", null)); self.sendAfter(ms(1000), ""); }
    });
    node.supervise(SupervisorSpec.of("team", Strategy.ONE_FOR_ALL, specs)); return "ok";
  }
  static Object crash(String[] a) {
    int n = starts.get(); long t = System.nanoTime(); first.send("crash");
    while (starts.get() == n) sleep(5);
    return "ok " + (System.nanoTime() - t) / 1e9;
  }
  /** KEY SECONDS GAP: adds the same element again and again. */
  static Object readd(String[] a) {
    long end = System.nanoTime() + Long.parseLong(a[1]) * 1_000_000_000; int n = 0;
    while (System.nanoTime() < end) { node.state().set(a[0], String.class).add("e" + n++ % Integer.parseInt(a[3])); sleep(Long.parseLong(a[2])); }
    return "ok " + n;
  }
  static Object fill(String[] a) { node.state().set(a[0], String.class).addAll(java.util.stream.IntStream.range(0, Integer.parseInt(a[1])).mapToObj(i -> "e" + i).toList()).join(); return "ok"; }
  static Object agreed(String[] a) {
    long end = System.nanoTime() + Long.parseLong(a[1]) * 1_000_000_000; int sure = 0, unsure = 0, failed = 0;
    while (System.nanoTime() < end) { try { if (node.state().set(a[0], String.class).readAgreed().join().byAllHomes()) sure++; else unsure++; } catch (CompletionException e) { failed++; } sleep(20); }
    return "ok " + sure + " " + unsure + " " + failed;
  }
}
