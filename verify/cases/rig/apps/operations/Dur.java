import dev.troupe.log.Saved;
import dev.troupe.names.*;
import dev.troupe.node.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.time.*;
import java.util.*;

/** Saved state, reminders and durable topics. */
public class Dur {
  @TypeName("ops.Book") record Book(long v, Ticket ticket) implements Ask {}
  @TypeName("ops.Count") record Count(Pid<String> reply) implements Ask {}
  sealed interface Ask {}
  @TypeName("ops.Booking") record Booking(long v, long count, String pad) { Booking(long v, long count) { this(v, count, PAD); } }
  record Account(Saved<Long> count, Publisher<Booking> out) implements Behavior<Ask> {
    public void onMessage(Context<Ask> self, Ask ask) {
      switch (ask) {
        case Book b -> { long next = count.get() + 1; if (out.publish(new Booking(b.v, next), b.ticket) instanceof Receipt.Accepted a && !a.repeat()) count.save(next); }
        case Count c -> c.reply.send("" + count.get());
      }
    }
  }
  @TypeName("ops.Purse") record Purse(List<Long> values, List<Long> fired) {}
  sealed interface Order {}
  @TypeName("ops.Save") record Save(long v, Pid<String> reply) implements Order {}
  @TypeName("ops.Remind") record Remind(long v, long ms, Pid<String> reply) implements Order {}
  @TypeName("ops.Fire") record Fire(long v) implements Order {}
  @TypeName("ops.Read") record Read(Pid<String> reply) implements Order {}
  static List<Long> plus(List<Long> l, long v) { var n = new ArrayList<>(l); n.add(v); return List.copyOf(n); }
  record Wallet(Saved<Purse> s) implements Behavior<Order> {
    public void onMessage(Context<Order> self, Order order) {
      Purse p = s.get();
      switch (order) {
        case Save(long v, var reply) -> self.onComplete(s.save(new Purse(plus(p.values, v), p.fired)), _ -> reply.send("ok"));
        case Remind(long v, long ms, var reply) -> self.onComplete(s.remind(self, "" + v, Duration.ofMillis(ms), new Fire(v)), _ -> reply.send("ok"));
        case Fire(long v) -> { System.out.println("E fired " + v); s.save(new Purse(p.values, plus(p.fired, v))); }
        case Read(var reply) -> reply.send("[" + p.values + "," + p.fired + "," + s.reminders().keySet() + "]");
      }
    }
  }
  @TypeName("ops.Do") record Do(String what, long v, Pid<String> reply) {}
  static KeepAlive<Do> clerks, guards;
  /** Writes shared state as an entity. */
  record Clerk(String id) implements Behavior<Do> {
    public void onMessage(Context<Do> self, Do d) {
      var state = Ops.node.state();
      try {
        switch (d.what) {
          case "set" -> state.register("reg/" + id, Ops.Item.class).set(new Ops.Item(d.v, "x")).join();
          case "inc" -> state.counter("count/e" + id).increment().join();
          default -> {}
        }
        d.reply.send("ok " + clerks.get(id).fencingToken(self.pid()).join());
      } catch (RuntimeException e) { d.reply.send("ERROR " + e); }
    }
  }
  static Object eset(String[] a) { return clerks.get(a[0]).<String>call(r -> new Do("set", Long.parseLong(a[1]), r), WAIT); }
  static Object einc(String[] a) { return clerks.get(a[0]).<String>call(r -> new Do("inc", 0, r), WAIT); }
  static Object ecount(String[] a) { return Ops.count(new String[] {"e" + a[0]}); }
  static Object ereg(String[] a) { var r = Ops.node.state().register("reg/" + a[0], Ops.Item.class).readAgreed().join(); return "[" + r.byAllHomes() + "," + r.value().stream().map(Ops.Item::n).toList() + "]"; }
  static Object begin(String[] a) { guards.get(a[0]).start().join(); return "ok"; }
  static Object end(String[] a) { return "ok " + guards.get(a[0]).stop().join(); }
  static Object running(String[] a) { return String.join(",", guards.localIds(10000).join()); }
  static final String PAD = "p".repeat(Integer.getInteger("pad", 0)) + new Random(1).ints(Integer.getInteger("noise", 0), 33, 127).collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append).toString();
  static EntityTopics<Ask, Booking> accounts; static Topics<Booking> news; static KeepAlive<Order> wallets, notes;
  static final Duration WAIT = Duration.ofSeconds(12);
  static void start(NodeBuilder b) {
    Node n = Ops.node = b.messages(Ask.class, Order.class, Do.class).start();
    clerks = n.keepAlive("clerk", Clerk::new); guards = n.keepAlive("guard", Clerk::new);
    var idle = KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofSeconds(Long.getLong("idle", 4)));
    var kept = Durability.DEFAULT.withAge(Duration.ofSeconds(Long.getLong("age", 86400))).withBytes(Long.getLong("bytes", 64 << 20));
    accounts = n.durableTopics("account", Booking.class, Long.class, 0L, Account::new, idle, kept);
    if (!Boolean.getBoolean("undeclared")) news = n.durableTopics("news", Booking.class, kept);
    wallets = n.keepSaved("wallet", Purse.class, new Purse(List.of(), List.of()), Wallet::new, idle);
    notes = n.keepWithNotes("note", Purse.class, new Purse(List.of(), List.of()), Wallet::new, idle);
    if (!Boolean.getBoolean("unexported")) for (TopicKind<Booking> kind : List.of(accounts, news))
      kind.export(events -> {
        if (outage) throw new IllegalStateException("The database is away");
        events.forEach(e -> System.out.println(e instanceof Event.Published<Booking> p ? "E exported " + p.message().v + "\nE at " + p.message().v + " " + p.position() : "E gap " + e));
      });
  }
  static Object declare(String[] a) { news = Ops.node.durableTopics("news", Booking.class, Durability.DEFAULT.withAge(Duration.ofSeconds(Long.parseLong(a[0])))); return "ok"; }
  /** AUTHOR TOPICS SECONDS MOST: posts with keys. */
  static Object flood(String[] a) throws Exception {
    var room = new java.util.concurrent.Semaphore(1500); var ok = new java.util.concurrent.atomic.AtomicInteger();
    long end = System.nanoTime() + Long.parseLong(a[2]) * 1_000_000_000; int topics = Integer.parseInt(a[1]), most = Integer.parseInt(a[3]);
    for (int i = 0; System.nanoTime() < end && ok.get() < most; i++) {
      room.acquire(); if (i % 100 == 0) Thread.sleep(12);
      news.get("t" + Math.min(topics - 1, (long) i * topics / most / 6 * 6 + i / 100 % 6)).publish(new Key(a[0], "" + i), new Booking(i, 0)).whenComplete((r, _) -> { if (r instanceof Receipt.Accepted) ok.incrementAndGet(); room.release(); });
    }
    room.acquire(1500); return ok;
  }
  static volatile boolean outage;
  static Object outage(String[] a) { return outage = a[0].equals("on"); }
  static Object ok(Receipt r) { return r instanceof Receipt.Accepted a ? "ok " + a.position() : "ERROR " + r; }
  static Object book(String[] a) { return ok(accounts.get(a[0]).submit(new Key("t", a[1]), t -> new Book(Long.parseLong(a[1]), t)).join()); }
  static Object post(String[] a) { return ok(news.get(a[0]).publish(new Key("t", a[1]), new Booking(Long.parseLong(a[1]), 0)).join()); }
  static Object save(String[] a) { return wallets.get(a[0]).<String>call(r -> new Save(Long.parseLong(a[1]), r), WAIT); }
  static Object note(String[] a) { return notes.get(a[0]).<String>call(r -> new Save(Long.parseLong(a[1]), r), WAIT); }
  static Object remind(String[] a) { return wallets.get("r" + a[0]).<String>call(r -> new Remind(Long.parseLong(a[1]), Long.parseLong(a[2]), r), WAIT); }
  static Object saves(String[] a) { return wallets.get(a[0]).<String>call(Read::new, WAIT); }
  static Object notes(String[] a) { return notes.get(a[0]).<String>call(Read::new, WAIT); }
  static Object reminders(String[] a) { return wallets.get("r" + a[0]).<String>call(Read::new, WAIT); }
  static Object bookings(String[] a) { return "[" + history(accounts.get(a[0])) + "," + accounts.get(a[0]).entity().<String>call(Count::new, WAIT) + "]"; }
  static Object posts(String[] a) { return "[" + history(news.get(a[0])) + "]"; }
  static Object page(String[] a) { var p = news.get(a[0]).history(a[1].equals("-") ? null : Position.parse(a[1]), Integer.parseInt(a[2]), null).join(); return "[" + p.messages().stream().map(m -> m.message().v).toList() + "," + p.more() + "]"; }
  /** What a subscriber gets that resumes after a position. */
  static Object resume(String[] a) throws Exception {
    var got = new java.util.concurrent.CopyOnWriteArrayList<String>();
    Pid<Event<Booking>> pid = Ops.node.<Event<Booking>>spawn((_, e) -> got.add(e instanceof Event.Published<Booking> p ? "" + p.message().v : e.getClass().getSimpleName()));
    news.get(a[0]).subscribe(pid, From.after(Position.parse(a[1])), e -> e);
    Thread.sleep(4000); return got;
  }
  static Object head(String[] a) { return news.get(a[0]).head().join(); }
  /** All events up to the first Live, after a position and with a limit or "-". */
  static Object replay(String[] a) throws Exception {
    var got = Collections.synchronizedList(new ArrayList<String>()); var live = new java.util.concurrent.CountDownLatch(1);
    Pid<Event<Booking>> pid = Ops.node.<Event<Booking>>spawn((self, e) -> {
      got.add(e instanceof Event.Published<Booking> p ? p.message().v + "@" + p.position() : e.getClass().getSimpleName());
      if (e instanceof Event.Live || got.size() > 5000) { live.countDown(); self.stop(); } });
    From from = From.after(Position.parse(a[1]));
    news.get(a[0]).subscribe(pid, a[2].equals("-") ? from : from.notBefore(Position.parse(a[2])), e -> e);
    live.await(80, java.util.concurrent.TimeUnit.SECONDS); return String.join(" ", List.copyOf(got));
  }
  /** One post without a key to each of so many topics. */
  static Object many(String[] a) throws Exception {
    var room = new java.util.concurrent.Semaphore(200); var ok = new java.util.concurrent.atomic.AtomicInteger();
    for (int i = 0; i < Integer.parseInt(a[1]); i++) { room.acquire(); news.get(a[0] + i).publish(new Booking(i, 0)).whenComplete((r, _) -> { if (r instanceof Receipt.Accepted) ok.incrementAndGet(); room.release(); }); }
    room.acquire(200); return ok;
  }
  static List<String> history(Subscribable<Booking> topic) {
    var all = new ArrayList<String>();
    for (Position before = null; ; ) {
      var page = topic.history(before, 200, null).join();
      all.addAll(0, page.messages().stream().map(p -> "[" + p.message().v + "," + p.message().count + ",\"" + p.position() + "\"]").toList());
      if (!page.more()) return all;
      before = page.messages().getFirst().position();
    }
  }
}
