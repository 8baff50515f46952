import dev.troupe.cluster.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.process.supervision.*;
import dev.troupe.state.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Records what messages, watches, supervisors, names and shared state do. wire.py judges the record. */
public class Wire extends App {
  sealed interface Msg {}
  record Hello(String id, Pid<Msg> from) implements Msg {}
  record Num(String id, int n, String pad) implements Msg {}
  record Go() implements Msg {}
  record Quit() implements Msg {}
  record Echo(String text, int delay, Pid<String> reply) implements Msg {}
  static final Factory<Hello, Msg> FAR = new Factory<>("far", Hello.class, Msg.class);
  static final Factory<String, Msg> KID = new Factory<>("kid", String.class, Msg.class);
  static final long JVM = ProcessHandle.current().pid(); static final AtomicLong ids = new AtomicLong();
  static KeepAlive<Msg> boxes, lives; static final Map<String, Pid<?>> living = new ConcurrentHashMap<>(), present = new ConcurrentHashMap<>();
  static String id() { return JVM + "." + ids.incrementAndGet(); }
  static long now() { return System.currentTimeMillis(); }
  static int any(int n) { return Flow.any(n); }
  static void w(Object... all) { var s = new StringBuilder("W " + now() + " " + JVM); for (Object o : all) s.append(' ').append(String.valueOf(o).replace(' ', '_')); event(s.toString()); }
  static String pad(int n) { return n % 97 == 50 ? "p".repeat(100_000 + n) : "é" + n; }
  static String peer() { var all = node.cluster().reachable(); return all.isEmpty() ? name : all.get(any(all.size())).name(); }

  /** One end of a conversation. Each end watches the other, and numbers what it sends. */
  static class End implements Behavior<Msg> {
    final String id; final boolean far; Pid<Msg> other; int sent, got, signals; Monitor cancelled; final int length = 8 * (1 + any(30));
    End(String id, Pid<Msg> other) { this.id = id; this.other = other; far = other != null; }
    public void onStart(Context<Msg> self) {
      self.trapExits(true);
      if (far) w("FAR", id);
      else {
        try { other = node.cluster().start(self, peer(), FAR, new Hello(id, self.pid()), SpawnOptions.LINKED.withMonitor(), ms(3000)); } catch (CallFailedException e) { self.stop(); return; }
        w("NEAR", id); cancelled = self.monitor(other); if (!cancelled.cancel()) cancelled = null;
      }
      self.sendEvery(ms(200), new Go());
    }
    public void onMessage(Context<Msg> self, Msg m) {
      switch (m) {
        case Num n -> { if (n.n != got + 1 || !n.id.equals(id) || !n.pad.equals(pad(n.n))) w("JUMP", id, far, got, n.n, signals, n.id.equals(id) && n.pad.equals(pad(n.n))); got = n.n; }
        case Echo e -> e.reply.send(e.text);
        case Quit _ -> self.stop();
        default -> {
          for (int i = 0; i < 8; i++) (any(8) == 0 ? WorkClass.RECOVERY : WorkClass.LIVE).run(() -> other.send(new Num(id, ++sent, pad(sent))));
          if (!far && any(5) == 0) { String q = id(); w("ASK", q, id); self.<Msg, String>ask(other, r -> new Echo(q, 0, r), ms(500), o -> w("ASKED", q, o instanceof Outcome.Replied<String> it ? it.value() : "-")); }
          if (far && sent >= length) {
            int how = any(4); w("END", id, how, sent);
            switch (how) { case 0 -> self.stop(); case 1 -> self.stop(new Reason.Failed(id)); case 2 -> self.stop(new Reason.Shutdown(id)); default -> self.kill(self.pid()); }
          }
        }
      }
    }
    void signal(Context<Msg> self, String kind, Reason why) { w("SIG", id, far, kind, why, got); if (signals++ == 0) self.sendAfter(ms(why == Reason.NO_CONNECTION ? 7000 : 1000), new Quit()); }
    public void onDown(Context<Msg> self, Down d) { signal(self, d.monitor().equals(cancelled) ? "cancelled" : "down", d.reason()); }
    public void onExit(Context<Msg> self, Exit e) { signal(self, "exit", e.reason()); }
  }

  /** An entity that notes what it gets by name, and watches its senders. */
  static class Box implements Behavior<Msg> {
    final Map<Pid<?>, String> senders = new HashMap<>(); final String run = id(), box;
    Box(String box) { this.box = box; }
    public void onMessage(Context<Msg> self, Msg m) {
      if (m instanceof Hello h) { senders.put(h.from, h.id); self.monitor(h.from); }
      if (m instanceof Num n) w("GOT", n.id, n.n, run, box);
    }
    public void onDown(Context<Msg> self, Down d) { w("GONE", senders.remove(d.pid()), d.reason(), run); }
  }
  static class Mailer implements Behavior<Msg> {
    final String id = id(); final Kept<Msg> to = boxes.get("" + any(30)); final boolean waits = any(2) == 0; int n;
    public void onStart(Context<Msg> self) { self.monitor(to); to.send(new Hello(id, self.pid())); self.continueWith(new Go()); }
    public void onMessage(Context<Msg> self, Msg m) {
      if (m instanceof Quit) { w("MAILED", id, n, true, to.id()); self.stop(); return; }
      to.send(new Num(id, ++n, "")); to.send(new Num(id, ++n, ""));
      if (n < 8) self.sendAfter(ms(any(300)), m);
      else if (waits) self.sendAfter(ms(16000), new Quit());
      else { w("MAILED", id, n, false, to.id()); if (any(2) == 0) self.stop(); else self.kill(self.pid()); }
    }
    public void onDown(Context<Msg> self, Down d) { w("TOLD", id, d.reason(), n); if (n < 8) self.monitor(to); }
    public void onUndelivered(Context<Msg> self, Undelivered u) { if (u.message() instanceof Num it) w("BACK", id, it.n, u.reason()); }
  }

  static class Holder implements Behavior<Msg> {
    final Name<Msg> desk = node.name("desk" + any(6), Msg.class); long token; int left = any(30);
    public void onStart(Context<Msg> self) {
      long t = now();
      self.onComplete(desk.register(self.pid()), r -> {
        w("REG", desk.text(), t, r.getClass().getSimpleName());
        if (r instanceof Registration.Held) self.onComplete(desk.fencingToken(self.pid()), k -> { token = k; w("TOKEN", desk.text(), k, t); self.sendEvery(ms(150), new Go()); }, _ -> self.stop()); else self.stop();
      }, _ -> self.stop());
    }
    public void onMessage(Context<Msg> self, Msg m) {
      if (m instanceof Num n) { w("HOLDS", desk.text(), token, n.id); if (left-- == 0) self.stop(); } else self.pid().send(new Num("" + now(), 0, ""));
    }
  }

  record Kid(int i, List<String> log, Map<Integer, Pid<Msg>> pids) implements Behavior<Msg> {
    public void onStart(Context<Msg> self) { self.trapExits(true); pids.put(i, self.pid()); log.add("+" + i); }
    public void onMessage(Context<Msg> self, Msg m) { self.stop(m instanceof Quit ? Reason.NORMAL : new Reason.Failed("on purpose")); }
    public void onStop(Context<Msg> self, Reason why) { if (any(3) == 0) boxes.get("" + any(30)).send(new Go()); pids.remove(i); log.add("-" + i); }
  }
  /** A random tree. Each step ends one child, and waits until the supervisor has dealt with that. */
  static void tree() throws Exception {
    var log = new CopyOnWriteArrayList<String>(); var pids = new ConcurrentHashMap<Integer, Pid<Msg>>(); var specs = new ChildSpec[4]; String types = "";
    for (int i = 0; i < 4; i++) { int k = i, t = any(3); types += t; specs[i] = ChildSpec.worker("k" + i, () -> new Kid(k, log, pids)).withRestart(Restart.values()[t]); }
    Strategy how = Strategy.values()[any(3)];
    var top = Supervisor.startRoot(node, SupervisorSpec.of("s" + id(), how, specs).withLimit(new RestartLimit(2, ms(600000))), _ -> {}); var ended = node.whenDown(top.pid());
    for (int step = 0; step < 5 && !pids.isEmpty(); step++) {
      int i = List.copyOf(pids.keySet()).get(any(pids.size())); boolean fails = any(3) > 0; var pid = pids.get(i); var down = node.whenDown(pid);
      log.add((fails ? "F" : "Q") + i); pid.send(fails ? new Go() : new Quit()); down.get(60, TimeUnit.SECONDS); sleep(100);
      try { top.children().join(); sleep(50); top.children().join(); } catch (CompletionException e) { ended.get(60, TimeUnit.SECONDS); log.add("X"); break; }
    }
    if (!ended.isDone()) { log.add("S"); top.stop(); ended.get(60, TimeUnit.SECONDS); }
    w("TREE", how, types, String.join(",", log));
  }
  static Supervisor remote; static final Map<Integer, Pid<Msg>> remoteKids = new ConcurrentHashMap<>();

  static String outcome(Write write) { return write.outcome().join().getClass().getSimpleName(); }
  static void state() {
    String e = id(); int k = any(8); var set = node.state().set("ws" + k, String.class); long t = now(); w("ADDING", k, e);
    String added = outcome(set.add(e)); w("ADD", k, e, added, t);
    if (added.startsWith("A") && any(4) > 0) { t = now(); w("REMOVING", k, e); w("REMOVE", k, e, outcome(set.remove(e)), t); }
    if (any(3) == 0) { t = now(); k = any(8); var read = node.state().set("ws" + k, String.class).readAgreed().join(); if (read.byAllHomes()) w("READ", k, t, "-," + String.join(",", read.value())); }
  }
  static void count() {
    int k = any(8); w("COUNTING", k); var write = node.state().counter("wc" + k).increment(); String first = outcome(write), last = first;
    for (int i = 0; i < 3 && last.startsWith("U"); i++) last = outcome(write = write.retry());
    w("COUNT", k, last.startsWith("A") ? last : first);
    long t = now(); var read = node.state().counter("wc" + (k = any(8))).readAgreed().join(); if (read.byAllHomes()) w("SUM", k, t, read.value());
  }
  static void life() {
    String id = id(); var it = lives.get(id); it.start().join();
    switch (any(3)) { case 0 -> w("LIVES", id); case 1 -> { it.stop().join(); w("STOPPED", id); } default -> it.send(new Quit()); }
  }
  static Object finals(String[] a) {
    for (int k = 0; k < 8; k++) {
      var set = node.state().set("ws" + k, String.class); long t = now(); var all = set.read().join(); w("READ", k, t, "-," + String.join(",", all));
      for (String home : node.state().homes("ws" + k)) if (!node.state().replica(home).set("ws" + k, String.class).read().join().equals(all)) w("WRONG", "STA-8", k, home);
      var paged = new ArrayList<String>(); for (var p = set.page(7).join(); ; p = set.page(paged.getLast(), 7).join()) { paged.addAll(p.items()); if (!p.more()) break; }
      if (paged.size() != all.size() || !all.containsAll(paged) || set.excerpt(3).join().size() != all.size()) w("WRONG", "STA-19", k);
      w("SUM", k, t, node.state().counter("wc" + k).read().join());
    }
    w("RUNNING", "-," + String.join(",", living.entrySet().stream().filter(e -> node.isAlive(e.getValue())).map(Map.Entry::getKey).toList()));
    w("PRESENT", "-," + String.join(",", present.keySet()), "-," + String.join(",", node.state().presence("wp", String.class).read().join().values()));
    remoteKids.forEach((i, pid) -> { try { pid.<String>call(r -> new Echo("", 0, r), ms(3000)); } catch (CallFailedException e) { w("WRONG", "NET-5", i, e); } });
    return "ok";
  }
  static void declare() {
    if (Boolean.getBoolean("flow")) Flow.declare(); else Ledger.declare();
    node.cluster().define(FAR, h -> new End(h.id, h.from)); node.cluster().define(KID, _ -> (_, m) -> ((Echo) m).reply.send(""));
    boxes = node.keepAlive("box", Box::new, KeepAliveOptions.DEFAULT.withIdleTimeout(ms(200)));
    lives = node.keepAlive("life", id -> new Behavior<Msg>() {
      public void onStart(Context<Msg> self) { living.put(id, self.pid()); }
      public void onMessage(Context<Msg> self, Msg m) { self.stop(); }
      public void onStop(Context<Msg> self, Reason why) { if (why == Reason.NORMAL) w("QUIT", id); }
    });
    Thread.startVirtualThread(() -> {
      node.awaitReady(ms(300000));
      var kids = new ChildSpec[10];
      for (int i = 0; i < 10; i++) { int k = i; kids[i] = ChildSpec.of("r" + i, self -> { var p = node.cluster().start(self, peer(), KID, "", SpawnOptions.LINKED, ms(2000)); remoteKids.put(k, p); return p; }).withRestart(i % 2 == 0 ? Restart.PERMANENT : Restart.TRANSIENT); }
      Flow.loop(300, () -> node.spawn(new End(id(), null))); Flow.loop(300, () -> node.spawn(new Mailer())); Flow.loop(400, () -> node.spawn(new Holder()));
      Flow.loop(700, () -> boxes.get("" + any(30)).moveTo(peer())); Flow.loop(1000, Wire::tree); Flow.loop(200, Wire::state); Flow.loop(300, Wire::count); Flow.loop(500, Wire::life);
      Flow.loop(800, () -> {
        String id = id(); Pid<Msg> p = node.spawn((self, _) -> self.stop());
        if (outcome(node.state().presence("wp", String.class).track(p, id)).startsWith("A") && any(2) == 0) present.put(id, p); else p.send(new Quit());
      });
      while (remote == null) try { remote = Supervisor.startRoot(node, SupervisorSpec.of("remote" + id(), Strategy.ONE_FOR_ONE, kids).withLimit(new RestartLimit(1000, ms(1000))).withBackoff(Backoff.between(ms(50), ms(500))), why -> w("ROOT", why)); } catch (RuntimeException e) { sleep(500); }
    });
  }
}
