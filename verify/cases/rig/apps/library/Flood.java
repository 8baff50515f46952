import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.state.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Many saves, reminders, names and messages at once. */
public class Flood extends App {
  @TypeName("Doc") record Doc(long n, long rang, Bytes body) {}
  sealed interface Msg {}
  record Edit(int bytes, Pid<Long> reply) implements Msg {}
  record Read(Pid<Long> reply) implements Msg {}
  record Token(Pid<Long> reply) implements Msg {}
  record Rang(Pid<Long> reply) implements Msg {}
  record Remind(long at, Pid<Long> reply) implements Msg {}
  @TypeName("Bell") record Bell(long at) implements Msg {}
  record Row(long n, Object body) implements Msg {}
  static final Map<String, KeepAlive<Msg>> kinds = new HashMap<>();
  static final LongAdder rung = new LongAdder(), starts = new LongAdder(); static final AtomicLong latest = new AtomicLong();
  static Bytes random(int n) { byte[] b = new byte[n]; ThreadLocalRandom.current().nextBytes(b); return Bytes.copyOf(b); }
  record Document(Saved<Doc> saved) implements Behavior<Msg> {
    public void onStart(Context<Msg> self) { starts.increment(); }
    public void onMessage(Context<Msg> self, Msg m) {
      Doc d = saved.get();
      switch (m) {
        case Edit e -> self.onComplete(saved.save(new Doc(d.n + 1, d.rang, random(e.bytes))), it -> e.reply.send(it.n));
        case Read r -> r.reply.send(d.n);
        case Token t -> self.onComplete(kinds.get("doc").get(saved.id()).fencingToken(self.pid()), t.reply::send, _ -> {});
        case Rang r -> r.reply.send(d.rang);
        case Remind r -> self.onComplete(saved.remindAt(self, "bell", Instant.ofEpochMilli(r.at), new Bell(r.at)), _ -> r.reply.send(1L));
        case Bell b -> self.onComplete(saved.save(new Doc((System.currentTimeMillis() - b.at) / 5000 * 5, d.rang + 1, d.body)), _ -> { rung.increment(); latest.accumulateAndGet(System.currentTimeMillis() - b.at, Math::max); });
        default -> {}
      }
    }
  }
  static void declare() {
    var zero = new Doc(0, 0, Bytes.EMPTY); var idle = KeepAliveOptions.DEFAULT.withIdleTimeout(ms(1000));
    kinds.put("doc", node.keepSaved("doc", Doc.class, zero, Document::new));
    kinds.put("idle", node.keepSaved("idle", Doc.class, zero, Document::new, idle));
    kinds.put("notes", node.keepWithNotes("notes", Doc.class, zero, Document::new, idle));
    kinds.put("small", node.keepSaved("small", Doc.class, zero, Document::new));
    posts = node.durableTopics("posts", String.class, dev.troupe.topics.Durability.DEFAULT); kinds.put("bare", bare = node.keepAlive("bare", _ -> (_, m) -> ((Read) m).reply.send(0L)));
    kinds.put("slow", node.keepAlive("slow", _ -> (_, _) -> Thread.sleep(50)));
  }
  static dev.troupe.topics.Topics<String> posts; static KeepAlive<Msg> bare;
  /** WHAT PREFIX COUNT: how often each outcome came. */
  static Object ops(String[] a) {
    var all = new ArrayList<CompletableFuture<String>>(); var seen = new TreeMap<String, Integer>();
    for (int i = 0; i < Integer.parseInt(a[2]); i++) {
      String id = a[1] + i; var set = node.state().set(id, String.class);
      CompletableFuture<?> f = switch (a[0]) {
        case "save" -> kinds.get("doc").get(id).<Long>ask(r -> new Edit(10, r), ms(9000)).thenApply(_ -> "ok");
        case "note" -> kinds.get("notes").get(id).<Long>ask(r -> new Edit(10, r), ms(9000)).thenApply(_ -> "ok");
        case "call" -> bare.get(id).<Long>ask(Read::new, ms(9000)).thenApply(_ -> "ok");
        case "start" -> bare.get("s" + id).start().thenApply(_ -> "ok");
        case "stop" -> bare.get("s" + id).stop().thenApply(_ -> "ok");
        case "post" -> posts.get(id).publish("x").thenApply(r -> show(r).substring(0, 2));
        case "history" -> posts.get(id).history(null, 9, null).thenApply(_ -> "ok");
        case "add" -> set.add("x").thenApply(_ -> "ok");
        case "remove" -> set.remove("y").thenApply(_ -> "ok");
        case "read" -> set.read().thenApply(_ -> "ok");
        default -> set.readAgreed().thenApply(_ -> "ok");
      };
      all.add(f.handle((v, t) -> t == null ? "" + v : ("" + t.getCause()).replaceAll("dev[a-z.]*|[0-9]", "")));
    }
    all.forEach(f -> seen.merge(f.join(), 1, Integer::sum)); return "ok " + seen;
  }
  static Object token(String[] a) { return "ok " + kinds.get("doc").get("e" + a[0]).<Long>call(Token::new, ms(3000)); }
  static Object counts(String[] a) { return "ok " + kinds.get(a[0]).localCount() + " " + starts.sum() + " " + rung.sum() + " " + latest.get(); }
  /** KIND FROM TO WHAT ARG AT-ONCE SECONDS: how often each answer came. */
  static Object each(String[] a) throws Exception {
    var seen = new ConcurrentSkipListMap<String, Integer>(); int width = Integer.parseInt(a[5]); var room = new Semaphore(width); long arg = Long.parseLong(a[4]);
    for (int i = Integer.parseInt(a[1]); i < Integer.parseInt(a[2]); i++) {
      room.acquire();
      kinds.get(a[0]).get("e" + i).<Long>ask(r -> switch (a[3]) { case "edit" -> new Edit((int) arg, r); case "remind" -> new Remind(arg, r); case "rang" -> new Rang(r); default -> new Read(r); }, ms(a[6] + "000"))
          .whenComplete((v, t) -> { seen.merge(t instanceof CallFailedException f ? f.reason().toString() : "" + v, 1, Integer::sum); room.release(); });
    }
    room.acquire(width); return "ok " + seen;
  }
  static final Map<String, Long> tally = new ConcurrentSkipListMap<>();
  /** COUNT PAUSE-MS: entities on this node that save 10 bytes again and again. */
  static Object bystanders(String[] a) {
    for (int i = 0; i < Integer.parseInt(a[0]); i++) {
      var e = kinds.get("small").get(name + "-" + i); e.start(Placement.on(name)).join();
      Thread.startVirtualThread(() -> { while (true) { long t = System.nanoTime();
        try { e.<Long>call(r -> new Edit(10, r), ms(90000)); tally.merge("ok", 1L, Long::sum); } catch (CallFailedException f) { tally.merge(f.reason().toString(), 1L, Long::sum); }
        tally.merge("slowest_ms", (System.nanoTime() - t) / 1000000, Math::max); sleep(Long.parseLong(a[1])); } });
    }
    return "ok";
  }
  static Object tally(String[] a) { String s = "ok " + tally; tally.clear(); return s; }
  /** RECEIVERS SHAPE SECONDS */
  static Object flood(String[] a) {
    long end = System.nanoTime() + Long.parseLong(a[2]) * 1_000_000_000L, n = 0, refused = 0; int receivers = Integer.parseInt(a[0]);
    for (; System.nanoTime() < end; n++) {
      long k = n;
      Object body = switch (a[1]) {
        case "small" -> "x"; case "large" -> random(100_000);
        case "lists" -> java.util.stream.LongStream.range(0, 300).mapToObj(i -> List.of(Optional.of(k + i + 1000))).toList();
        default -> java.util.stream.LongStream.range(0, 100).mapToObj(i -> Map.of("" + i, Set.of(k + 1000, k + 1001, k + 1002))).toList();
      };
      try { kinds.get("slow").get(a[1] + n % receivers).send(new Row(n, body)); } catch (NameUnavailableException _) { refused++; }
    }
    return "ok " + n + " " + refused;
  }
  static final Map<Integer, Pid<String>> holders = new ConcurrentHashMap<>();
  /** FROM TO */
  static Object register(String[] a) {
    var all = new ArrayList<CompletableFuture<String>>();
    for (int i = Integer.parseInt(a[0]); i < Integer.parseInt(a[1]); i++) {
      int k = i; Pid<String> p = node.spawn((_, _) -> {});
      all.add(node.name("name" + i, String.class).register(p).handle((r, t) -> { if (r instanceof Registration.Held) { holders.put(k, p); node.whenDown(p).thenRun(() -> holders.remove(k, p)); } return t != null ? "failed" : r.getClass().getSimpleName(); }));
      if (i % 300 == 0) sleep(100);
    }
    var seen = new TreeMap<String, Integer>(); all.forEach(f -> seen.merge(f.join(), 1, Integer::sum)); return "ok " + seen;
  }
  static Object held(String[] a) { return "ok " + holders.keySet().toString().replaceAll("[\\[\\],]", ""); }
  static final Map<String, Boolean> expected = new ConcurrentHashMap<>();
  /** SECONDS: adds to 500 sets, and removes two of three again. */
  static Object churn(String[] a) throws Exception {
    long end = System.nanoTime() + Long.parseLong(a[0]) * 1_000_000_000L; var room = new Semaphore(500); int n = 0;
    for (; System.nanoTime() < end; n++) {
      room.acquire(); var set = node.state().set("s" + n % 500, String.class); String e = n % 500 + ":" + name + ":" + n; boolean stays = n % 3 == 0;
      set.add(e).thenCompose(ack -> stays ? CompletableFuture.completedFuture(ack) : set.remove(e)).whenComplete((_, t) -> { if (t == null) expected.put(e, stays); room.release(); });
    }
    room.acquire(500); return "ok " + n + " " + expected.size();
  }
  static Object audit(String[] a) {
    var all = new HashMap<String, CompletableFuture<Agreed<Set<String>>>>(); int wrong = 0, unsure = 0;
    for (int i = 0; i < 500; i++) { var f = node.state().set("s" + i, String.class).readAgreed().exceptionally(_ -> new Agreed<>(Set.of(), false)); all.put("" + i, f); if (i % 50 == 49) f.join(); }
    for (var e : expected.entrySet()) { var it = all.get(e.getKey().split(":")[0]).join(); if (!it.byAllHomes()) unsure++; else if (it.value().contains(e.getKey()) != e.getValue()) wrong++; }
    return "ok wrong=" + wrong + " unsure=" + unsure + " " + node.state().metrics();
  }
}
