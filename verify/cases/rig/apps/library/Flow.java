import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.process.supervision.*;
import dev.troupe.state.*;
import dev.troupe.topics.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Loads that check their own answers, beside those of Ledger. They begin before the node is ready. */
public class Flow extends App {
  sealed interface Msg {}
  record Seq(String from, long n, String way, String pad, Pid<String> reply) implements Msg {}
  record Step() implements Msg {}
  @TypeName("Tick") record Tick(long series) implements Msg {}
  @TypeName("Rec") record Rec(long k) {}
  @TypeName("Pen") record Pen(long begun, long done, long token) {}
  @TypeName("Clock") record Clock(long series, long since, long ticks) {}
  @TypeName("Post") record Post(String from, long n, String pad) {}
  static KeepAlive<Msg> sinks, narrow, writers, clocks; static Topics<Post> news, timed; static volatile boolean on = true;
  static final Map<String, LongAdder> cases = new ConcurrentSkipListMap<>();
  static int any(int n) { return ThreadLocalRandom.current().nextInt(n); }
  static void check(String rule, boolean holds, Object... what) { cases.computeIfAbsent(rule, _ -> new LongAdder()).increment(); if (!holds) event("BAD " + rule + " " + name + " " + java.time.LocalTime.now() + " " + Arrays.toString(what)); }
  static Object cases(String[] a) { on = false; return "ok " + cases; }
  interface Work { void run() throws Exception; }
  static void loop(int pause, Work work) { Thread.startVirtualThread(() -> { while (on) { try { work.run(); } catch (CompletionException | CallFailedException | NameUnavailableException _) {} catch (Throwable t) { event("ODD " + t); } sleep(1 + any(2 * pause)); } }); }

  static class Sink implements Behavior<Msg> {
    final String id; final Map<String, Seq> last = new HashMap<>();
    Sink(String id) { this.id = id; }
    public void onStart(Context<Msg> self) { node.name("alias" + id, Msg.class).register(self.pid()); for (int g = 0; g < 20; g++) node.state().group("g" + id + "/" + g, Seq.class).join(self.pid()); }
    public void onMessage(Context<Msg> self, Msg m) {
      Seq s = (Seq) m, b = last.put(s.from, s);
      check("P1/NAM-7", b == null || b.n < s.n, id, s.from, b == null ? "" : b.n + b.way, s.n + s.way); if (s.reply != null) s.reply.send("");
    }
  }
  static class Sender implements Behavior<Msg> {
    final String id = "" + any(4), me = UUID.randomUUID().toString(); final Kept<Msg> to = sinks.get(id); Pid<Msg> pid; long n; int rounds = 3;
    public void onStart(Context<Msg> self) { self.continueWith(new Step()); }
    public void onMessage(Context<Msg> self, Msg m) {
      self.onComplete(to.whereIs(), found -> {
        pid = found.orElse(null);
        for (int i = 0; i < 12; i++) (any(4) == 0 ? WorkClass.RECOVERY : WorkClass.LIVE).run(() -> one(self));
        if (--rounds == 0) self.stop(); else self.sendAfter(ms(any(40)), m);
      }, _ -> self.stop());
    }
    Seq next(String way, Pid<String> reply) { return new Seq(me, ++n, way, any(100) == 0 ? "x".repeat(200_000) : "", reply); }
    void one(Context<Msg> self) {
      switch (any(pid == null ? 6 : 9)) {
        case 0 -> to.send(next("name", null));
        case 1 -> node.name("alias" + id, Msg.class).send(next("alias", null));
        case 2 -> node.state().group("g" + id + "/" + any(20), Seq.class).publish(next("group", null));
        case 3 -> to.sendTracked(next("tracked", null));
        case 4 -> self.<Msg, String>ask(to, r -> next("ask", r), ms(any(2) == 0 ? 1 : 2000), _ -> {});
        case 5 -> to.offer(next("offer", null));
        case 6 -> pid.send(next("pid", null));
        case 7 -> self.sendAll(List.of(pid), next("all", null));
        default -> pid.offer(next("pid-offer", null));
      }
    }
  }
  /** Its last acknowledged writes of records must stand, and its tokens rise. */
  static class Writer implements Behavior<Msg> {
    final Saved<Pen> pen; final SharedRegister<Rec> register; final SharedSet<Rec> set; final SharedMap<Rec, SharedFlag, Boolean> map; boolean busy;
    Writer(Saved<Pen> pen) { this.pen = pen; var s = node.state(); register = s.register("r" + pen.id(), Rec.class); set = s.set("s" + pen.id(), Rec.class); map = s.map("m" + pen.id(), Rec.class, Kind.flag()); }
    public void onStart(Context<Msg> self) {
      self.onComplete(writers.get(pen.id()).fencingToken(self.pid()), t -> { Pen p = pen.get(); check("NAM-4", t > p.token, pen.id(), t, p); pen.save(new Pen(p.begun, p.done, t)); }, _ -> {});
    }
    public void onMessage(Context<Msg> self, Msg m) {
      if (busy) return;
      busy = true; Pen p = pen.get();
      if (p.done != p.begun || p.done == 0 || any(2) == 0) { write(self); return; }
      var a = register.readAgreed(); var b = set.readAgreed(); var c = map.readAgreed();
      self.onComplete(CompletableFuture.allOf(a, b, c), _ -> {
        for (var it : List.of(a.join(), b.join())) if (it.byAllHomes()) check("STA-6", it.value().equals(Set.of(new Rec(p.done % 3))), pen.id(), p, a.join(), b.join());
        if (c.join().byAllHomes()) check("STA-6", c.join().value().equals(Map.of(new Rec(p.done % 2), true)), pen.id(), p, c.join());
        busy = false;
      }, _ -> busy = false);
    }
    void write(Context<Msg> self) {
      Pen p = pen.get(); long k = p.begun + 1;
      self.onComplete(pen.save(new Pen(k, p.done, p.token)), _ -> {
        var all = CompletableFuture.allOf(register.set(new Rec(k % 3)), any(2) == 0 ? set.clear() : node.state().delete("s" + pen.id()), set.add(new Rec(k % 3)), map.at(new Rec(k % 2)).enable(), map.remove(new Rec(1 - k % 2)));
        if (any(12) == 0) self.kill(self.pid());
        self.onComplete(all, _ -> { pen.save(new Pen(k, k, pen.get().token)); busy = false; }, _ -> busy = false);
      });
    }
  }
  /** A repeating reminder that is replaced and cancelled, in an entity that stops when idle. */
  record Ticker(Saved<Clock> clock) implements Behavior<Msg> {
    public void onIdle(Context<Msg> self) { self.onComplete(clock.save(clock.get()), _ -> self.stop()); }
    public void onMessage(Context<Msg> self, Msg m) {
      Clock c = clock.get(); long now = System.currentTimeMillis(); self.idleTimeout(ms(100));
      check("SVD-11", clock.reminders().containsKey("tick") == (c.series % 3 != 0), clock.id(), c, m);
      if (m instanceof Tick t) { check("SVD-9/11", t.series == c.series && now >= c.since + 700 * (c.ticks + 1), clock.id(), c, t, now); clock.save(new Clock(c.series, c.since, c.ticks + 1)); return; }
      clock.save(new Clock(c.series + 1, now, 0));
      if ((c.series + 1) % 3 == 0) clock.cancelReminder("tick"); else clock.remindEvery(self, "tick", ms(700), new Tick(c.series + 1));
    }
  }
  static void follow(Topic<Post> topic, boolean durable) {
    var last = new HashMap<String, Long>(); var at = new AtomicReference<Position>();
    Pid<Event<Post>> pid = node.spawn((_, e) -> { switch (e) {
      case Event.Published<Post> p -> {
        Position b = at.getAndSet(p.position()); Long n = last.put(p.message().from, p.message().n);
        check("TOP-1", b != null && b.epoch() == p.position().epoch() && b.offset() + 1 == p.position().offset(), topic, b, p.position());
        check("TOP-10", n == null || n < p.message().n, topic, n, p.message().n, p.position()); if (any(300) == 0) Thread.sleep(3000);
      }
      case Event.Gap<Post> g -> { check("DUR-3", !durable, topic, at.get(), g); at.set(g.position()); }
      case Event.Live<Post> l -> { Position b = at.getAndSet(l.position()); check("TOP-1", b == null || b.equals(l.position()), topic, b, l); }
      default -> {}
    } }, SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(16, 1 << 20)));
    node.whenDown(pid).thenAccept(why -> check("TOP-11", why != Reason.MAILBOX_OVERFLOW, topic)); topic.subscribe(pid, From.now(), e -> e);
    String me = UUID.randomUUID().toString(); var n = new AtomicLong();
    loop(300, () -> {
      Position head = any(3) == 0 ? topic.head().join() : null; CompletableFuture<Receipt> f = null;
      for (int i = 0; i < 3; i++) f = topic.publish(new Post(me, n.incrementAndGet(), any(60) == 0 ? "x".repeat(150_000) : ""));
      if (head != null && f.join() instanceof Receipt.Accepted it) {
        Position p = it.position(); var page = topic.history(new Position(p.epoch(), p.offset() + 1), 1 + any(30), head).join().messages();
        if (durable || !page.isEmpty()) check("TOP-14", !page.isEmpty() && page.getLast().position().equals(p) && page.getLast().message().n == n.get() && page.getLast().message().from.equals(me)
            && (head.epoch() != p.epoch() || page.getFirst().position().offset() > head.offset()), topic, head, p, page.stream().map(x -> x.position()).toList());
      }
    });
  }
  static void declare() {
    Ledger.declare(); var o = KeepAliveOptions.DEFAULT.withRestartLimit(new RestartLimit(1000, ms(1000))); var state = node.state();
    sinks = node.keepAlive("sink", Sink::new, o);
    narrow = node.keepAlive("narrow", id -> new Behavior<Msg>() {
      public void onStart(Context<Msg> self) { node.whenDown(self.pid()).thenAccept(why -> check("PRO-7", why != Reason.MAILBOX_OVERFLOW, id)); if (any(2) == 0) sleep(200); }
      public void onMessage(Context<Msg> self, Msg m) { sleep(20); }
      public void onStop(Context<Msg> self, Reason why) { if (any(3) == 0) sleep(1500); }
    }, o.withMailbox(new MailboxLimit(64, 1 << 20)));
    writers = node.keepSaved("writer", Pen.class, new Pen(0, 0, 0), Writer::new, o.withIdleTimeout(ms(500)));
    clocks = node.keepSaved("clock", Clock.class, new Clock(0, 0, 0), Ticker::new, o);
    news = node.topics("news", Post.class); timed = node.durableTopics("timed", Post.class, Durability.DEFAULT.withNumbering(Numbering.FROM_TIME_OF_DAY));
    for (int i = 0; i < 2; i++) { follow(news.get("" + i), false); follow(timed.get("" + i), true); }
    loop(200, () -> node.spawn(new Sender()));
    for (int i = 0; i < 3; i++) loop(20, () -> { for (int j = 0; j < 50; j++) narrow.get("0").offer(new Step(), ms(any(300))); });
    loop(120, () -> writers.get("" + any(16)).send(new Step()));
    loop(1500, () -> clocks.get("" + any(16)).send(new Step()));
    loop(500, () -> (switch (any(7)) { case 0, 1, 2 -> sinks.get("" + any(4)); case 3 -> narrow.get("" + any(4)); default -> writers.get("" + any(16)); }).moveTo("n" + (1 + any(7))));
    String key = "c" + UUID.randomUUID(); var counter = state.counter(key); long[] sum = new long[2]; var told = new AtomicLong(); var sub = counter.subscribe(node.spawn((_, _) -> {}), v -> { told.set(v); return v; });
    loop(200, () -> {
      long began = System.nanoTime(); var outcome = counter.increment().outcome().join();
      if (outcome instanceof WriteOutcome.Acknowledged) sum[0]++;
      if (!(outcome instanceof WriteOutcome.Refused)) sum[1]++;
      if (any(3) == 0 && counter.readAgreed().join() instanceof Agreed<Long> it && it.byAllHomes()) {
        check("STA-13/2", it.value() >= sum[0] && it.value() <= sum[1], it, sum[0], sum[1]);
        sub.catchUp().join(); check("STA-20", told.get() >= sum[0], told, it, sum[0]);
      }
    });
  }
}
