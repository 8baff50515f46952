import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.util.*;
import java.util.concurrent.*;

/** Entities that close a subscription, or chain callbacks, as they passivate or move. */
public class Late extends Mix {
  sealed interface Msg {}
  record Do(String what, Pid<String> reply) implements Msg {}
  static KeepAlive<Msg> tidy, idle; static EntityTopics<Msg, String> books;
  static class Follower implements Behavior<Msg> {
    final String id; dev.troupe.state.Subscription prices;
    Follower(String id) { this.id = id; }
    public void onStart(Context<Msg> self) { prices = node.state().counter("price").subscribe(self.pid(), _ -> new Do("price", null)); }
    public void onMessage(Context<Msg> self, Msg m) {
      Do d = (Do) m;
      if (d.what.equals("ping")) d.reply.send("here");
      if (d.what.startsWith("leave")) {
        if (d.what.equals("leave-closed")) prices.close();
        self.onComplete(prices.ended().thenCompose(_ -> CompletableFuture.supplyAsync(() -> 0, CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS))), _ -> d.reply.send("left"));
        prices.close();
      }
    }
  }
  /** Closes its subscription when it is idle, and stops once that has ended. */
  static class Tidy extends Follower {
    Tidy(String id) { super(id); }
    public void onStart(Context<Msg> self) { super.onStart(self); self.idleTimeout(ms(20)); }
    public void onMessage(Context<Msg> self, Msg m) { super.onMessage(self, m); self.idleTimeout(ms(20)); }
    public void onStop(Context<Msg> self, Reason why) { sleep(10); }
    public void onIdle(Context<Msg> self) {
      if (id.startsWith("closed")) prices.close();
      self.onComplete(prices.ended(), _ -> self.stop());
      prices.close();
    }
  }
  /** Postpones requests until it is idle. It then opens, saves, and stops once that is safe. */
  record Batch(Saved<Long> saved, boolean isOpen) implements Behavior<Msg> {
    public void onMessage(Context<Msg> self, Msg m) { if (isOpen) ((Do) m).reply.send("handled"); else self.postpone(); self.idleTimeout(ms(100)); }
    public void onIdle(Context<Msg> self) {
      self.become(new Batch(saved, true)); var save = saved.save(saved.get() + 1);
      if (saved.id().startsWith("callback")) self.onComplete(save, _ -> self.stop()); else self.stop();
    }
  }
  static KeepAlive<Msg> batches;
  static Object batch(String[] a) { return fate(batches.get(a[0]).ask(r -> new Do("", r), ms(5000))); }
  static String fate(CompletableFuture<String> f) { return f.handle((v, t) -> t == null ? v : "LOST_" + (t instanceof CallFailedException c ? c.reason() : t)).join(); }
  /** ID SECONDS */
  static Object pings(String[] a) {
    var seen = new TreeMap<String, Integer>();
    for (long end = now() + 1000 * Long.parseLong(a[1]); now() < end; ) { seen.merge(fate(tidy.get(a[0]).ask(r -> new Do("ping", r), ms(5000))), 1, Integer::sum); java.util.concurrent.locks.LockSupport.parkNanos(15_000_000 + any(25_000_000)); }
    return seen;
  }
  static Object leave(String[] a) { return fate(idle.get(a[0]).ask(r -> new Do(a[1], r), ms(5000))); }
  static final List<String> events = new CopyOnWriteArrayList<>();
  static Object book(String[] a) { return fate(books.get(a[0]).entity().ask(r -> new Do(a[1], r), ms(9000))); }
  static void book(Context<Msg> self, Do d, Saved<Long> s, Publisher<String> p) throws Exception {
    var log = new ArrayList<Object>();
    switch (d.what) {
      case "order" -> {
        p.publish("1"); self.onComplete(p.whenDurable(), at -> { log.add(at.offset()); p.publish("3"); self.onComplete(p.whenDurable(), it -> { log.add(it.offset()); if (log.size() == 3) d.reply.send("" + log); }); });
        p.publish("2"); self.onComplete(p.whenDurable(), at -> { log.add(at.offset()); if (log.size() == 3) d.reply.send("" + log); });
      }
      case "deep" -> { self.onComplete(s.save(1L), _ -> self.onComplete(s.save(2L), _ -> self.onComplete(s.save(3L), v -> d.reply.send("" + v)))); self.onComplete(s.save(1L), _ -> self.stop()); }
      case "joined" -> { self.onComplete(s.save(1L), _ -> { var f = s.save(2L); self.onComplete(f, v -> d.reply.send("" + v)); f.join(); }); self.onComplete(s.save(1L), _ -> self.stop()); }
      case "stops" -> { self.onComplete(s.save(1L), _ -> { self.onComplete(s.save(2L), v -> d.reply.send("" + v)); self.stop(); }); self.onComplete(s.save(1L), _ -> {}); }
      case "inner-stops" -> { self.onComplete(s.save(1L), _ -> self.onComplete(s.save(2L), _ -> self.stop())); self.onComplete(s.save(1L), v -> d.reply.send("" + v)); }
      case "receives" -> { self.onComplete(s.save(1L), _ -> { self.onComplete(s.save(2L), v -> d.reply.send("" + v)); self.receive(ms(30)); }); self.onComplete(s.save(1L), _ -> self.stop()); }
      case "then" -> { events.add("message"); d.reply.send("" + events); events.clear(); }
      case "then-stop" -> self.stop();
      case "overtaken", "unjoined", "no-receive", "unanswered" -> {
        events.clear(); var first = s.save(1L); self.onComplete(first, _ -> events.add("first"));
        if (!d.what.equals("unjoined")) first.join();
        if (!d.what.equals("no-receive")) self.receive(ms(1));
        self.onComplete(s.save(2L), _ -> { events.add("second"); if (d.what.equals("unanswered")) d.reply.send("saved"); });
        self.continueWith(new Do(d.what.equals("unanswered") ? "then-stop" : "then", d.reply));
      }
      case "slow" -> { self.onComplete(CompletableFuture.allOf(s.save(1L), s.cancelReminder("r")), _ -> d.reply.send("1")); CompletableFuture.runAsync(() -> sleep(7000)).join(); }
      default -> d.reply.send("" + s.get());
    }
  }
  /** Allocates until the heap is full. */
  static Object fill(String[] a) throws Exception {
    Pid<String> p = node.spawn(new Behavior<String>() { final List<long[]> all = new LinkedList<>(); public void onMessage(Context<String> self, String m) { while (true) all.add(new long[Integer.parseInt(a[0])]); } });
    var down = node.whenDown(p); p.send(""); return down.get(40, TimeUnit.SECONDS).toString().substring(0, 50);
  }
  static void begin() {
    node.cluster().register(Msg.class);
    batches = node.<Msg, Long>keepSaved("batch", Long.class, 0L, s -> new Batch(s, false));
    tidy = node.keepAlive("tidy", Tidy::new); idle = node.keepAlive("idle", Follower::new, KeepAliveOptions.DEFAULT.withIdleTimeout(ms(200)));
    books = node.<Msg, String, Long>durableTopics("book", String.class, Long.class, 0L, (s, p) -> (self, m) -> book(self, (Do) m, s, p), OFTEN, Durability.DEFAULT);
  }
}
