import dev.troupe.cluster.*;
import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.process.supervision.*;
import dev.troupe.topics.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Single requests for promises that no random load judges. */
public class Bounds extends Mix {
  sealed interface Msg {}
  record Blob(Bytes body) implements Msg {}
  record Do(String what, Pid<String> reply) implements Msg {}
  record Seq(String from, int n) implements Msg {}
  static final Factory<String, Msg> FAR = new Factory<>("far", String.class, Msg.class);
  static KeepAlive<Msg> narrow, docs, frail, phoenix; static Topics<String> news, disk; static final Map<String, Pid<Msg>> pids = new ConcurrentHashMap<>();
  static Behavior<Msg> far(String how) { return (self, m) -> {
    if (!(m instanceof Do d)) return;
    switch (d.what) { case "block" -> sleep(600000); case "end" -> { for (int i = 0; i < 3; i++) docs.get("slow" + how).send(new Seq("", i)); self.stop(new Reason.Failed("mine")); } default -> d.reply.send("ok " + how); }
  }; }
  static String fate(Callable<?> c) { try { return "" + c.call(); } catch (Exception e) { Throwable t = e.getCause() == null ? e : e.getCause(); return t instanceof CallFailedException f ? "" + f.reason() : t.getClass().getSimpleName(); } }
  /** NODE SIZE BELOW ABOVE: a blocked process lives with so many messages, and dies of so many. */
  static Object overflow(String[] a) {
    var p = node.cluster().start(a[0], FAR, "", ms(5000)); var down = node.whenDown(p); p.send(new Do("block", null)); sleep(200); int size = Integer.parseInt(a[1]), i = 0;
    for (; i < Integer.parseInt(a[2]); i++) p.send(new Blob(Flood.random(size)));
    sleep(1500); boolean lived = !down.isDone();
    for (; i < Integer.parseInt(a[3]); i++) p.send(new Blob(Flood.random(size)));
    return lived + " " + fate(() -> down.get(5, TimeUnit.SECONDS));
  }
  static Object idle(String[] a) {
    var busy = new AtomicBoolean(); var overlaps = new LongAdder(); var ticks = new LongAdder(); int before = Thread.activeCount(); var all = new ArrayList<Pid<String>>();
    for (int i = 0; i < 50000; i++) all.add(node.spawn((self, _) -> self.stop()));
    int threads = java.lang.management.ManagementFactory.getThreadMXBean().getThreadCount(); all.forEach(p -> p.send(""));
    Pid<String> p = node.spawn(new Behavior<String>() {
      void work() { if (!busy.compareAndSet(false, true)) overlaps.increment(); if (any(50) == 0) sleep(8); busy.set(false); }
      public void onStart(Context<String> self) { self.sendEvery(ms(1), "tick"); }
      public void onMessage(Context<String> self, String m) { work(); ticks.increment(); if (m.equals("stop")) self.stop(); else self.onComplete(CompletableFuture.supplyAsync(() -> 0), _ -> work()); }
    });
    java.util.stream.IntStream.range(0, 6000).parallel().forEach(_ -> p.send("")); sleep(3000); var down = node.whenDown(p); p.send("stop"); down.join(); long last = ticks.sum(); sleep(300);
    return (threads < 150) + " " + overlaps + " " + (ticks.sum() - last);
  }
  /** SECONDS: offers to a slow entity with a mailbox of 40, which is moved meanwhile. */
  static Object offers(String[] a) {
    String me = Wire.id(); int n = 0, refused = 0; var e = narrow.get("x");
    for (long end = now() + 1000 * Long.parseLong(a[0]); now() < end; ) { if (e.offer(new Seq(me, n + 1), ms(any(2) == 0 ? 2 : 2000))) n++; else refused++; if (any(150) == 0) e.moveTo(Wire.peer()); }
    w("OFFERED", me, n); return n + "/" + refused;
  }
  /** SECONDS: the longest wait of a call to an entity that moves all the time. */
  static Object moves(String[] a) {
    long most = 0; int moved = 0; var e = docs.get("mover" + name); e.call(r -> new Do("save", cast(r)), ms(9000));
    for (long end = now() + 1000 * Long.parseLong(a[0]); now() < end; moved++) { boolean slow = moved % 8 == 0; if (slow) e.send(new Do("linger", null)); var m = e.moveTo(Wire.peer()); do { long t = now(); e.<String>call(r -> new Do("read", r), ms(9000)); most = Math.max(most, now() - t); sleep(5); } while (!m.isDone()); }
    return moved + " " + most;
  }
  @SuppressWarnings("unchecked") static Pid<String> cast(Object p) { return (Pid<String>) p; }
  static Object keep(String[] a) { pids.put(a[1], node.cluster().start(a[0], FAR, a[1], ms(5000))); return "ok"; }
  static Object crowd(String[] a) { for (int i = 0; i < 3000; i++) node.spawn(far("stranger")); return "ok"; }
  static Object ping(String[] a) { return fate(() -> pids.get(a[0]).<String>call(r -> new Do("ping", r), ms(3000))); }
  /** NODE DELAY: a process there ends with sends that wait, and is watched so much later. */
  static Object late(String[] a) {
    var p = node.cluster().start(a[0], FAR, a[2], ms(5000)); p.send(new Do("end", null)); sleep(Long.parseLong(a[1])); long t = now(); var done = new CompletableFuture<String>(); String how = a[3];
    node.spawn(new Behavior<String>() {
      public void onStart(Context<String> self) { self.trapExits(true); switch (how) { case "link" -> self.link(p); case "monitor" -> self.monitor(p); default -> done.complete(fate(() -> p.<String>call(r -> new Do("ping", r), ms(20000)))); } }
      public void onMessage(Context<String> self, String m) {}
      public void onDown(Context<String> self, Down d) { done.complete("" + d.reason()); }
      public void onExit(Context<String> self, Exit e) { done.complete("" + e.reason()); }
    });
    return done.join().replace(' ', '_') + " " + (now() - t);
  }
  static Object groups(String[] a) { var s = new StringBuilder(); for (int i = 0; i < 40; i++) s.append(String.join(",", docs.get("slow" + i).replicaGroup())).append(' '); return s; }
  /** NODE: 200 children, linked to processes there, under a limit of one restart. */
  static Object tree(String[] a) {
    var specs = new ChildSpec[200]; var first = ConcurrentHashMap.<Integer>newKeySet();
    for (int i = 0; i < 200; i++) { int k = i; specs[i] = ChildSpec.worker("k" + i, () -> new Behavior<String>() {
      public void onStart(Context<String> self) { if (first.add(k)) node.cluster().start(self, a[0], FAR, "", SpawnOptions.LINKED, ms(5000)); else w("AGAIN", k); }
      public void onMessage(Context<String> self, String m) {} }).withRestart(i % 2 == 0 ? Restart.PERMANENT : Restart.TRANSIENT); }
    node.supervise(SupervisorSpec.of("lost", Strategy.ONE_FOR_ONE, specs)); return "ok";
  }
  static Object root(String[] a) { return Edge.root(a); }
  static Object doc(String[] a) { return fate(() -> Map.of("doc", docs, "frail", frail, "phoenix", phoenix).get(a[0]).get(a[1]).<String>call(r -> new Do(a[2], r), ms(7000))); }
  /** WHAT FROM TO */
  static Object each(String[] a) {
    var all = new ArrayList<CompletableFuture<String>>();
    for (int i = Integer.parseInt(a[1]); i < Integer.parseInt(a[2]); i++) { String id = "" + i; all.add((switch (a[0]) {
      case "post" -> disk.get(id).publish(Wire.id()).thenApply(r -> r.getClass().getSimpleName());
      case "history" -> disk.get(id).history(null, 99, null).thenApply(h -> "" + h.messages().size());
      case "add" -> node.state().set("s" + id, String.class).add(name).outcome().thenApply(o -> o.getClass().getSimpleName());
      case "set" -> node.state().set("s" + id, String.class).readAgreed().thenApply(v -> String.join(",", new TreeSet<>(v.value())) + ":" + v.byAllHomes());
      default -> docs.get(id).<String>ask(r -> new Do(a[0], r), ms(7000)); }).exceptionally(_ -> "failed")); }
    return String.join(" ", all.stream().map(CompletableFuture::join).toList());
  }
  /** KIND ID TEXT PAD */
  static Object post(String[] a) { return show((a[0].equals("news") ? news : disk).get(a[1]).publish(a[2] + ":" + Ledger.pad(Integer.parseInt(a[3]))).join()); }
  static Object head(String[] a) { return "ok " + disk.get(a[0]).head().join(); }
  static Object history(String[] a) { return "ok " + disk.get(a[0]).history(null, 1000, Ledger.at(a[1])).join().messages().stream().map(m -> m.message().split(":")[0]).toList(); }
  /** KIND ID AFTER LIMIT: what a subscriber gets up to Live. */
  static Object replay(String[] a) throws Exception {
    var got = new StringBuilder(); var live = new CompletableFuture<String>(); From from = From.after(Position.parse(a[2]));
    (a[0].equals("news") ? news : disk).get(a[1]).subscribe(node.<Event<String>>spawn((self, e) -> { if (e instanceof Event.Live) { live.complete("" + got); self.stop(); } got.append(e instanceof Event.Published<String> p ? p.message().split(":")[0] : e.getClass().getSimpleName()).append(' '); }), a[3].equals("-") ? from : from.notBefore(Position.parse(a[3])), e -> e);
    return live.get(20, TimeUnit.SECONDS);
  }
  /** SECONDS: publishes without waiting, to a topic with subscribers. */
  static Object storm(String[] a) throws Exception {
    var seen = new ConcurrentSkipListMap<String, Integer>(); var room = new Semaphore(20000); String text = "x".repeat(500);
    for (int i = 0; i < 30; i++) { long[] at = {-1}; news.get("storm").subscribe(node.<Event<String>>spawn((_, e) -> { if (e instanceof Event.Gap<String> g) { seen.merge("gap", 1, Integer::sum); at[0] = g.position().offset(); } if (e instanceof Event.Published<String> p) { if (at[0] >= 0 && p.position().offset() != at[0] + 1) seen.merge("WRONG", 1, Integer::sum); at[0] = p.position().offset(); } }), From.now(), e -> e); }
    for (long end = now() + 1000 * Long.parseLong(a[0]); now() < end; ) { room.acquire(); news.get("storm").publish(text).thenAccept(r -> { seen.merge(r instanceof Receipt.Overloaded o && o.retryAfterMillis() <= 0 ? "WRONG" : r.getClass().getSimpleName(), 1, Integer::sum); room.release(); }); }
    return room.tryAcquire(20000, 15, TimeUnit.SECONDS) + " " + seen;
  }
  static Object admits(String[] a) { for (int i = 0; i < 10000; i++) if (!node.admission().admits(i)) return false; return true; }
  static Object rest(String[] a) { return node.isResting() + " " + node.isReady() + " " + docs.localCount(); }
  static Object retire(String[] a) { return fate(() -> node.retireKind(a[0]).get(30, TimeUnit.SECONDS)); }
  static void begin() {
    node.cluster().register(Msg.class); node.cluster().define(FAR, Bounds::far); news = node.topics("news", String.class); disk = node.durableTopics("disk", String.class, Durability.DEFAULT);
    node.onDrain(() -> { w("TASK", name, "with"); return CompletableFuture.completedFuture(0); }, () -> w("TASK", name, "undone")); node.onDrain(() -> { w("TASK", name, "without"); return CompletableFuture.completedFuture(0); });
    narrow = node.keepAlive("narrow", _ -> new Behavior<Msg>() {
      public void onMessage(Context<Msg> self, Msg m) { sleep(2); w("TAKEN", ((Seq) m).from, ((Seq) m).n); }
    }, KeepAliveOptions.DEFAULT.withMailbox(new MailboxLimit(40, 1 << 20)));
    java.util.function.Function<Saved<Long>, Behavior<Msg>> doc = s -> new Behavior<>() {
      public void onStart(Context<Msg> self) { w("START", s.id(), name); }
      public void onMessage(Context<Msg> self, Msg m) { if (m instanceof Do d) switch (d.what) {
        case "save" -> self.onComplete(s.save(s.get() + 1), v -> d.reply.send("" + v));
        case "clear" -> self.onComplete(s.clear(), v -> d.reply.send("" + v));
        case "linger" -> self.onComplete(CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(2500, TimeUnit.MILLISECONDS)), _ -> {});
        case "throw" -> throw new IllegalStateException("on purpose");
        default -> d.reply.send("" + s.get());
      } }
    };
    docs = node.<Msg, Long>keepSaved("doc", Long.class, 0L, doc::apply);
    var owned = KeepAliveOptions.DEFAULT.withOwner(node.<Escalation>spawn((_, e) -> w("GAVEUP", e.id())));
    if (!Boolean.getBoolean("retired")) frail = node.<Msg, Long>keepSaved("frail", Long.class, 0L, doc::apply, owned); else frail = docs;
    phoenix = node.<Msg, Long>keepSaved("phoenix", Long.class, 0L, doc::apply, owned.withRevival());
  }
}
