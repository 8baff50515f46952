import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Registrations, sends from callbacks, and entities that end with a neighbour. */
public class Reg extends App {
  sealed interface Msg {}
  record Num(String from, int n) implements Msg {}
  record Follow(String how, Pid<?> other) implements Msg {}
  static KeepAlive<Msg> boxes;
  static void declare() {
    boxes = node.keepAlive("box", id -> new Behavior<Msg>() {
      CompletableFuture<?> end;
      public void onMessage(Context<Msg> self, Msg m) {
        if (m instanceof Follow f) switch (f.how) {
          case "same" -> { node.whenDown(f.other).join(); self.stop(); }
          case "later" -> { end = node.whenDown(f.other); self.pid().send(new Follow("join", null)); }
          case "join" -> { end.join(); self.stop(); }
          case "piped" -> { var me = self.pid(); self.onComplete(node.whenDown(f.other), _ -> me.send(new Follow("quit", null))); }
          case "callback" -> self.onComplete(node.whenDown(f.other), _ -> self.stop());
          case "quit" -> self.stop();
          default -> {}
        }
      }
    });
  }
  static Object follow(String[] a) { var p = boxes.get("first" + a[0]).start(Placement.on(name)).join(); boxes.get(a[0]).start(Placement.on(name)).join().send(new Follow(a[0].replaceAll("\\d", ""), p)); return "ok"; }
  static Object runs(String[] a) { return "ok " + boxes.get(a[0]).whereIs().join().isPresent(); }
  static Object close(String[] a) { node.close(); return "ok"; }

  /** KIND PREFIX COUNT PER_SECOND */
  static Object burst(String[] a) {
    var all = new ArrayList<CompletableFuture<String>>(); var worst = new AtomicLong(); long t0 = System.currentTimeMillis();
    for (int i = 0; i < Integer.parseInt(a[2]); i++) {
      long wait = t0 + i * 1000L / Integer.parseInt(a[3]) - System.currentTimeMillis(); if (wait > 0) sleep(wait);
      long t = System.currentTimeMillis();
      CompletableFuture<String> f = a[0].equals("start") ? boxes.get(a[1] + i).start(Placement.on(name)).thenApply(_ -> "started")
          : node.name(a[1] + i, String.class).register(node.<String>spawn((_, _) -> {})).thenApply(r -> r.getClass().getSimpleName());
      all.add(f.handle((r, e) -> { worst.accumulateAndGet(System.currentTimeMillis() - t, Math::max); return e != null ? "failed" : r; }));
    }
    var seen = new TreeMap<String, Integer>(); all.forEach(f -> seen.merge(f.join(), 1, Integer::sum)); return "ok " + seen + " worst " + worst + " ms";
  }

  static final AtomicInteger got = new AtomicInteger();
  static Object hosts(String[] a) {
    var waits = new ArrayList<Runnable>();
    for (int i = 0; i < Integer.parseInt(a[0]); i++) {
      var last = new HashMap<String, Integer>(); String id = name + "-" + i;
      Pid<Msg> p = node.spawn((_, m) -> { var n = (Num) m; got.incrementAndGet(); int was = last.getOrDefault(n.from, -1); last.put(n.from, n.n); if (n.n != was + 1) event("BAD " + id + " " + n + " after " + was); });
      node.name(id, Msg.class).register(p).join(); node.name("alias" + id, Msg.class).register(p).join(); node.name("pid" + id, Msg.class).register(p).join(); waits.add(node.state().group("g" + id, Msg.class).join(p)::join);
    }
    waits.forEach(Runnable::run); return "ok";
  }
  /** Two callbacks each send six messages to a process: by pid, by two names, or to its group. */
  static Object callbacks(String[] a) {
    var R = new Random();
    for (int i = 0; i < Integer.parseInt(a[0]); i++) for (String host : List.of("n1", "n2", "n3")) {
      String id = host + "-" + i; Pid<Msg> p = node.name("pid" + id, Msg.class).whereIs().join().orElseThrow();
      for (int c = 0; c < 2; c++) {
        int[] ways = R.ints(6, 0, 4).toArray(); String from = name + "/" + c + Arrays.toString(ways); Pid<String> gate = node.spawn((self, _) -> self.stop());
        node.whenDown(gate).thenRun(() -> { for (int n = 0; n < 6; n++) { var m = new Num(from, n); switch (ways[n]) {
          case 0 -> p.send(m); case 1 -> node.name(id, Msg.class).send(m); case 2 -> node.name("alias" + id, Msg.class).send(m);
          default -> node.state().group("g" + id, Msg.class).publish(m); } } }).exceptionally(e -> { event("BAD " + e); return null; });
        gate.send("");
      }
    }
    return "ok";
  }
  static Object got(String[] a) { return got; }
}
