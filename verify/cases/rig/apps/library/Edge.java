import dev.troupe.cluster.*;
import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.process.supervision.*;
import dev.troupe.state.*;
import dev.troupe.topics.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Small programs that use the public API in less common ways. */
public class Edge extends App {
  sealed interface Msg {}
  record Do(String what, Pid<String> reply) implements Msg {}
  @TypeName("Due") record Due(String what) implements Msg {}
  static EntityTopics<Msg, String> accounts, scripts; static KeepAlive<Msg> plain; static Topics<String> posts;
  static final Factory<String, String> IDLE = new Factory<>("idle", String.class, String.class);
  static class Account implements Behavior<Msg> {
    final Saved<Long> s; final Publisher<String> p;
    Account(Saved<Long> s, Publisher<String> p) { this.s = s; this.p = p; }
    public void onStop(Context<Msg> self, Reason why) { if (s.id().contains("onstop")) s.save(s.get() + 100); }
    public void onMessage(Context<Msg> self, Msg m) {
      if (m instanceof Due(String what)) {
        event("DUE " + s.id() + " " + what);
        if (what.startsWith("bad")) throw new IllegalStateException("on purpose");
        if (what.equals("slow")) sleep(300);
        s.save(s.get() + 1); if (what.equals("stop")) self.stop();
        return;
      }
      Do d = (Do) m; String[] w = d.what.split(":");
      switch (w[0]) {
        case "read" -> d.reply.send("ok " + s.get() + " " + new TreeSet<>(s.reminders().keySet()));
        case "add" -> self.onComplete(s.save(s.get() + 1), v -> d.reply.send("ok " + v));
        case "chain" -> s.save(1L).thenCompose(_ -> s.save(2L)).whenComplete((v, t) -> d.reply.send("ok " + v + t));
        case "stagepub" -> s.save(1L).thenApply(_ -> p.publish("a")).whenComplete((v, t) -> d.reply.send("ok " + v + " " + t));
        case "callbackpub" -> self.onComplete(s.save(1L), _ -> d.reply.send("ok " + p.publish("a")));
        case "stagepubstop" -> { s.save(1L).thenApply(_ -> p.publish("a")).whenComplete((v, t) -> d.reply.send("ok " + v + t)); self.stop(); }
        case "stagedurable" -> s.save(1L).thenCompose(_ -> { p.publish("a"); return p.whenDurable(); }).whenComplete((v, t) -> d.reply.send("ok " + v + t));
        case "durablejoin" -> { s.save(1L); p.publish("a"); d.reply.send("ok " + p.whenDurable().thenApply(x -> x).join()); }
        case "combine" -> { p.publish("a"); d.reply.send("ok " + s.save(1L).thenCombine(p.whenDurable(), (x, y) -> x + " " + y).join()); }
        case "durablestop" -> { s.save(1L); p.publish("a"); self.onComplete(p.whenDurable(), v -> d.reply.send("ok " + v)); self.stop(); }
        case "stopreply" -> { s.save(1L); p.publish("a"); self.stopAndReply(Reason.NORMAL, d.reply, "ok"); }
        case "failstop" -> { s.save(1L); p.publish("a"); d.reply.send("ok"); self.stop(new Reason.Failed("x")); }
        case "kill" -> { s.save(1L); p.publish("a"); d.reply.send("ok"); self.kill(self.pid()); }
        case "throw" -> { s.save(1L); p.publish("a"); s.remind(self, "r", ms(1), new Due("never")); d.reply.send("ok"); throw new IllegalStateException("on purpose"); }
        case "cbthrow" -> { self.onComplete(s.save(1L), _ -> { s.save(2L); p.publish("b"); d.reply.send("ok"); throw new IllegalStateException("on purpose"); }); p.publish("a"); }
        case "remind" -> { for (int i = 1; i < w.length; i++) s.remind(self, w[i], ms(500 + 20 * i), new Due(w[i])); self.onComplete(s.save(s.get()), _ -> d.reply.send("ok")); }
        case "every" -> self.onComplete(s.remindEvery(self, "e", ms(100), new Due(w[1])), _ -> d.reply.send("ok"));
        default -> throw new IllegalArgumentException(d.what);
      }
    }
  }
  /** An entity cannot be a Script: "A script can only be spawned; call its run() instead". So it does that. */
  static Behavior<Msg> sequential(Saved<Long> s, Publisher<String> p) {
    Behavior<Msg> step = (_, m) -> {
      Do d = (Do) m;
      switch (d.what) {
        case "add" -> { p.publish("a"); s.save(s.get() + 1).thenAccept(v -> d.reply.send("ok " + v)); }
        default -> d.reply.send("ok " + s.get());
      }
    };
    Script<Msg> script = self -> { while (true) if (self.receive(ms(60000)).orElse(null) instanceof Msg m) step.onMessage(self, m); };
    return s.id().equals("handlers") ? step : new Behavior<>() {
      public void onStart(Context<Msg> self) { self.continueWith(new Due("begin")); }
      public void onMessage(Context<Msg> self, Msg m) throws Exception { script.run(self); }
    };
  }
  static void declare() {
    var o = KeepAliveOptions.DEFAULT;
    accounts = node.<Msg, String, Long>durableTopics("account", String.class, Long.class, 0L, Account::new, o, Durability.DEFAULT);
    scripts = node.<Msg, String, Long>durableTopics("script", String.class, Long.class, 0L, Edge::sequential, o, Durability.DEFAULT);
    plain = node.keepSaved("plain", Long.class, 0L, s -> new Account(s, null)); posts = node.durableTopics("posts", String.class, Durability.DEFAULT);
    node.cluster().define(IDLE, _ -> (_, _) -> {});
  }
  static String id(String s) { return switch (s) { case "EMPTY" -> ""; case "LONG" -> "x".repeat(1500); case "HUGE" -> "x".repeat(70000); case "WIDE" -> "€".repeat(500); case "MID" -> "€".repeat(250); default -> s.replace("HI1", "\uD83D").replace("HI2", "\uD83E").replace("NUL", "\0"); }; }
  static Object call(String[] a) { return (a[0].equals("plain") ? plain.get(id(a[1])) : (a[0].equals("script") ? scripts : accounts).get(id(a[1])).entity()).<String>call(r -> new Do(a[2], r), ms(4000)); }
  static Object history(String[] a) { TopicKind<String> k = a[0].equals("posts") ? posts : a[0].equals("script") ? scripts : accounts; return "ok " + k.get(id(a[1])).history(null, 99, null).join().messages().stream().map(m -> m.message()).toList(); }
  static Object post(String[] a) { return show(posts.get(id(a[0])).publish(new Key(id(a[1]), id(a[2])), a[1] + a[2]).join()); }
  static Object export(String[] a) { posts.export(all -> all.forEach(e -> event("X " + show(e).replaceAll("[^ -~]", "")))); return "ok"; }
  static Object move(String[] a) { return "ok " + accounts.get(a[0]).entity().moveTo(a[1]).join(); }
  static Object set(String[] a) { var s = node.state().set(id(a[0]), String.class); s.add(id(a[1])).join(); var v = s.readAgreed().join().value(); return "ok " + v.size() + " " + v.contains(id(a[1])); }
  static Object wrap(String[] a) { var c = node.state().counter("wrap"); c.add(Long.MAX_VALUE).join(); c.add(1).join(); return c.readAgreed().join(); }
  static Object mutable(String[] a) { Pid<Object> p = node.spawn((_, _) -> {}); p.send(new StringBuilder()); return "sent"; }
  static Object root(String[] a) { node.supervise(SupervisorSpec.of("root", Strategy.ONE_FOR_ONE, ChildSpec.worker("w", () -> new Behavior<String>() {
    public void onStart(Context<String> self) { self.sendAfter(ms(50), ""); }
    public void onMessage(Context<String> self, String m) { throw new IllegalStateException("on purpose"); } }))); return "ok"; }

  static final LongAdder restarted = new LongAdder(), downs = new LongAdder(); static final AtomicLong lastDown = new AtomicLong(), lastStart = new AtomicLong();
  /** NODE COUNT: starts so many processes there. Each is monitored, and linked to a transient child here. */
  static Object crowd(String[] a) throws Exception {
    var far = new ConcurrentHashMap<Integer, Pid<String>>(); var room = new Semaphore(500); var failed = new LongAdder();
    var top = node.supervise(DynamicSupervisorSpec.<Integer, String>of("crowd", k -> new Behavior<>() {
      public void onStart(Context<String> self) { if (far.remove(k) instanceof Pid<String> p) self.link(p); else { restarted.increment(); lastStart.set(System.currentTimeMillis()); } }
      public void onMessage(Context<String> self, String m) {}
    }));
    for (int i = 0; i < Integer.parseInt(a[1]); i++) {
      int k = i; room.acquire();
      node.cluster().launch(a[0], IDLE, "", ms(20000)).thenCompose(p -> { far.put(k, p); node.whenDown(p).thenRun(() -> { downs.increment(); lastDown.set(System.currentTimeMillis()); }); return top.startChild(k); })
          .whenComplete((_, t) -> { if (t != null) failed.increment(); room.release(); });
    }
    room.acquire(500); return "ok " + failed;
  }
  static Object counts(String[] a) { long t = Long.parseLong(a[0]); return "ok " + downs + " " + (lastDown.get() - t) + " " + restarted + " " + (lastStart.get() - t); }
}
