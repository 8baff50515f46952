import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.state.*;
import java.math.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

public class Values extends App {
  sealed interface Msg {}
  record Any(Object v) implements Msg {}
  record Box<T>(T v) implements Msg {}
  record Boxes(Box<Long> a, Box<Integer> b, Box<List<Long>> c, Box<? extends Number> d, Box<Box<String>> e) implements Msg {}
  record Col(Collection<String> c) implements Msg {}
  record Nums(double d, float f, Double w, Integer i, String s, char c, Optional<String> o, List<String> l, Bytes b) implements Msg {}
  record Pids(List<Pid<String>> p) implements Msg {}
  record Cents(long cents) implements Msg { public long cents() { return cents / 100; } }
  record Deep(Deep d) implements Msg {}
  record Norm(String s, Set<String> t) implements Msg { Norm { s = s.trim(); t = Set.copyOf(t); } }
  static void declare() {}
  static String attempt(Callable<Object> c) { try { return "" + c.call(); } catch (Throwable t) { return "" + t; } }
  @SuppressWarnings("all")
  static Object probe(String[] a) throws Exception {
    Pid<String> dead = node.spawn((_, _) -> {}), live = node.spawn((_, _) -> {}); node.kill(dead); sleep(100);
    var got = new CompletableFuture<Pid<String>>(); Pid<Any> s = node.spawn((_, m) -> { got.complete((Pid) m.v); ((Pid) m.v).send("x"); }); s.<String>call(r -> new Any(r), ms(1000));
    List<Object> all = new ArrayList<>();
    for (Object v : Arrays.asList(null, 0, 0L, (short) 0, (byte) 0, "", false, -0.0, Double.NaN, 'a', "\ud800", List.of(), Set.of(), Map.of(), Optional.empty(), Set.of(1, 1L), new BigDecimal("1.00"), Stream.of("a", null).toList(), ZonedDateTime.parse("2026-10-25T02:30+01:00[Europe/Berlin]"), dead, live, got.join(), Set.of(dead), Reason.KILLED)) { all.add(new Any(v)); all.add(new Box<>(v)); }
    all.addAll(List.of(new Boxes(new Box<>(0L), new Box<>(0), new Box<>(List.of(0L)), new Box<>(0), new Box<>(new Box<>(""))), new Col(null), new Col(List.of()), new Col(Set.of()), new Col(Set.of("a")),
      new Nums(-0.0, -0f, -0.0, null, null, '\0', null, null, null), new Nums(Double.NaN, 0, 0.0, 0, "", 'x', Optional.empty(), List.of(), Bytes.EMPTY), new Pids(List.of(dead, live)), new Cents(50000), new Norm(" a", Set.of())));
    Deep d = null; for (int i = 1; i < 103; i++) { d = new Deep(d); if (i > 97) all.add(d); }
    int i = 0;
    for (Object v : all) {
      var reg = node.state().register("r" + ++i, (Class) v.getClass()); var set = node.state().set("s" + i, (Class) v.getClass());
      String x = attempt(() -> { reg.set(v).join(); reg.set(v).join(); Object r = ((Agreed) reg.readAgreed().join()).value(); return Set.of(v).equals(r) ? "ok" : r; });
      String y = attempt(() -> { set.add(v).join(); Object r = ((Agreed) set.readAgreed().join()).value(); set.remove(((Set) r).iterator().next()).join(); Object e = ((Agreed) set.readAgreed().join()).value(); return Set.of(v).equals(r) && e.equals(Set.of()) ? "ok" : r + " then " + e; });
      if (!x.equals("ok") || !y.equals("ok")) event((i + " " + v + ": register " + x + "; set " + y).replaceAll("(Deep\\[d=|\\.d|\\]){5,}", "~"));
    }
    return "ok";
  }
  /** Sends a sorted set, and a map with an order, as whole messages. */
  static Object bare(String[] a) {
    var seen = new CompletableFuture<String>(); Pid<Map<String, Integer>> p = node.spawn((_, m) -> seen.complete("" + m.get("content-length")));
    var map = new TreeMap<String, Integer>(String.CASE_INSENSITIVE_ORDER); map.put("Content-Length", 5);
    Pid<SortedSet<String>> q = node.spawn(new Behavior<>() { public void onMessage(Context<SortedSet<String>> self, SortedSet<String> m) { self.stop(); } }); var down = node.whenDown(q);
    return attempt(() -> { p.send(map); return "SENT, and the receiver's get gave " + seen.join(); }) + " | " + attempt(() -> { q.send(new TreeSet<>(Set.of("a"))); return "SENT, and the receiver ended with " + down.join(); });
  }
  /** Reads maps whose entries are being replaced, and then clears them. */
  static Object slices(String[] a) throws Exception {
    var m = node.state().map("big", String.class, Kind.map(String.class, Kind.register(String.class))); var c = node.state().map("cnt", String.class, Kind.counter()); int n = 9000;
    for (int i = 0; i < n; i += 300) { var w = new ArrayList<Write>(); for (int j = i; j < i + 300; j++) { w.add(m.at("k" + j / 3).at("f" + j % 3).set("v")); w.add(c.at("k" + j).add(3)); } w.forEach(Write::join); }
    sleep(2000); long end = System.nanoTime() + 10_000_000_000L; var r = new Random(); int reads = 0, bad = 0; var ts = new ArrayList<Thread>();
    for (int t = 0; t < 8; t++) ts.add(Thread.startVirtualThread(() -> { while (System.nanoTime() < end) { int j = r.nextInt(n); m.at("k" + j / 3).at("f" + j % 3).set("w" + r.nextInt()).outcome().join(); } }));
    while (System.nanoTime() < end) { reads++; if (m.read().join().values().stream().mapToInt(Map::size).sum() != n) bad++; }
    for (var t : ts) t.join();
    int keys = 0; for (var p = m.keys(7).join(); ; p = m.keys(p.items().getLast(), 7).join()) { keys += p.items().size(); if (!p.more()) break; }
    m.clear().join(); c.clear().join();
    return "ok reads " + reads + " bad " + bad + " keys " + keys + " left " + m.readAgreed().join().value().size() + " " + c.readAgreed().join().value().size();
  }
}
