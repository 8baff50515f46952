import dev.troupe.log.Saved;
import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.state.*;
import dev.troupe.topics.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import java.util.stream.*;

/** Stores each group of Zoo's values in every way that there is, and judges what comes back. */
@SuppressWarnings({"unchecked", "rawtypes"})
public class App {
  public enum Color { RED, GREEN }
  public record Plain(String a, int n, boolean b, double d [T[, long more, String text]T]) {}
  public record Colls(List<String> l, Set<Integer> s, Map<String, Long> m, Optional<String> o, Collection<String> c [T[, Collection<String> more]T]) {}
  public record Boxes(Integer i, Long l, Boolean b, Color c, Object any) {}
  public record Tagged(String a, shop.Shop.Status status) {}
  public record Wide([U[int]U][T[long]T] n, List<[U[Integer]U][T[Long]T]> all) {}
  public record Less(String a [U[, int gone]U]) {}
  public record Empty([T[int n]T]) {}
  public record File(String name, com.google.protobuf.ByteString tag) {}
  public record Box(Object value) {}
  record Edit(String what, Box box, Pid<Box> reply) {}
  public static Map<String, List<Object>> java() {
    var all = new TreeMap<String, List<Object>>();
    all.put("plain", List.of(new Plain("", 0, false, 0 [T[, 0, ""]T]), new Plain(null, 0, false, -0.0 [T[, 0, ""]T]), new Plain("a", 1, true, Double.NaN [T[, 0, ""]T])));
    all.put("colls", List.of(new Colls(List.of(), Set.of(), Map.of(), Optional.empty(), List.of() [T[, List.of()]T]), new Colls(null, null, null, null, null [T[, List.of()]T]),
        new Colls(List.of("a"), Set.of(1, 2, 3), Map.of("a", 0L, "b", 1L), Optional.of(""), Set.of() [T[, List.of()]T])));
    all.put("boxes", List.of(new Boxes(0, 0L, false, Color.RED, 0), new Boxes(null, null, null, null, null), new Boxes(0, 0L, false, Color.RED, ""), new Boxes(1, 1L, true, Color.GREEN, new Empty([T[0]T]))));
    all.put("tagged", List.of(new Tagged("a", shop.Shop.Status.UNKNOWN), new Tagged("a", shop.Shop.Status.OPEN), new Tagged("a", null)));
    all.put("status", List.of(shop.Shop.Status.UNKNOWN, shop.Shop.Status.OPEN));
    all.put("order", List.of(shop.Shop.Order.getDefaultInstance(), shop.Shop.Order.newBuilder().setId("a").setStatus(shop.Shop.Status.OPEN).putLines("b", 1).putLines("a", 0).build()));
    all.put("wide", List.of(new Wide(0, List.of()), new Wide(5, List.of(0[T[L]T], 7[T[L]T]))));
    all.put("less", List.of(new Less("a" [U[, 0]U]), new Less("b" [U[, 3]U])));
    all.put("empty", List.of(new Empty([T[0]T])));
    all.put("color", List.of(Color.RED, Color.GREEN));
    all.put("decimal", List.of(new java.math.BigDecimal("1.0"), new java.math.BigDecimal("1.00"), java.math.BigDecimal.ZERO));
    all.put("zoned", List.of(java.time.ZonedDateTime.parse("2020-10-25T02:30+01:00[Europe/Paris]"), java.time.ZonedDateTime.parse("2020-10-25T02:30+02:00[Europe/Paris]")));
    long first = Long.getLong("first", 0); // The number 0, like an empty ByteString, encodes to no bytes.
    all.put("number", LongStream.range(first, first + 4).<Object>mapToObj(com.google.protobuf.Int64Value::of).toList());
    all.put("file", Stream.of("a", "b", "c").<Object>map(name -> new File(name, com.google.protobuf.ByteString.copyFromUtf8("x".repeat((int) first)))).toList());
    return all;
  }
  static Node node; static KeepAlive<Edit> docs; static Topics<Box> news; static Map<String, List<Object>> groups;
  record Keeper(Saved<Box> saved) implements Behavior<Edit> {
    public void onMessage(Context<Edit> self, Edit e) {
      try { if (e.what.startsWith("twin")) e.reply.send(new Box(twin(e.what.split(" ")))); else if (e.what.equals("get")) e.reply.send(saved.get()); else self.onComplete(saved.save(e.box), e.reply::send); }
      catch (RuntimeException x) { e.reply.send(new Box("threw " + x)); }
    }
  }
  static final List<String> BAD = Collections.synchronizedList(new ArrayList<>());
  static void is(String what, Object want, Callable<Object> get) {
    Object got; try { got = get.call(); } catch (Exception e) { got = "threw " + (e.getCause() == null ? e : e.getCause()); }
    if (!Objects.equals(want, got)) { String line = what + ": got " + got + ", wanted " + want; BAD.add(line); }
  }
  static void does(String what, Runnable r) { is(what, "", () -> { r.run(); return ""; }); }
  static Class<Object> typeOf(List<Object> values) { return (Class) (values.getFirst() instanceof Enum e ? e.getDeclaringClass() : values.getFirst().getClass()); }
  static void obey(String verb, String tag, long n, String name, List<Object> values) {
    var state = node.state(); var type = typeOf(values); String k = tag + name;
    var set = state.set("s/" + k, type); var texts = state.map("t/" + k, type, Kind.register(String.class)); var counts = state.map("c/" + k, type, Kind.counter());
    var sets = state.map("n/" + k, type, Kind.set(type)); var regs = state.map("r/" + k, Integer.class, Kind.register(type));
    if (verb.equals("check")) {
      Set<Object> all = n == 0 ? Set.of() : Set.copyOf(values); Function<Object, Map> each = x -> all.stream().collect(Collectors.toMap(v -> v, _ -> x));
      is(name + " set", all, () -> set.readAgreed().join().value()); is(name + " texts", each.apply(Set.of("t" + n)), () -> texts.readAgreed().join().value());
      is(name + " counts", each.apply(n), () -> counts.readAgreed().join().value()); is(name + " sets", each.apply(all), () -> sets.readAgreed().join().value());
      is(name + " pages", all, () -> {
        var page = set.page(2).join(); var seen = new ArrayList<>(page.items());
        while (page.more()) seen.addAll((page = set.page(seen.getLast(), 2).join()).items());
        return Set.of(seen.toArray()); });
      is(name + " size", "" + all.size(), () -> "" + set.excerpt(1).join().size());
      is(name + " snapshot", all, () -> { var f = new CompletableFuture<Object>(); var s = set.subscribe(c -> f.complete(c.added())); try { return f.get(3, TimeUnit.SECONDS); } finally { s.close(); } });
    }
    for (int j = 0; j < values.size(); j++) {
      int i = j; Object v = values.get(i); String at = name + " " + v + " ";
      switch (verb) {
        case "write" -> {
          does(at + "add", () -> set.add(v).join()); does(at + "text", () -> texts.at(v).set("t" + n).join()); does(at + "inc", () -> counts.at(v).increment().join());
          does(at + "addAll", () -> sets.at(v).addAll(values).join()); does(at + "reg", () -> regs.at(i).set(v).join());
          is(at + "save", new Box(v), () -> docs.get(k + i).<Box>call(r -> new Edit("set", new Box(v), r), Duration.ofSeconds(20)));
          if (n == 1) is(at + "post", true, () -> news.get(k + i).publish(new Box(v)).join() instanceof Receipt.Accepted);
        }
        case "remove" -> {
          does(at + "remove", () -> set.remove(v).join()); does(at + "remove text", () -> texts.remove(v).join()); does(at + "remove count", () -> counts.remove(v).join());
          for (Object w : values) does(at + "remove inner", () -> sets.at(v).remove(w).join());
          is(at + "rest", Set.copyOf(values.subList(i + 1, values.size())), () -> set.readAgreed().join().value());
          is(at + "rest of keys", Set.copyOf(values.subList(i + 1, values.size())), () -> texts.readAgreed().join().value().keySet());
        }
        case "check" -> {
          is(at + "contains", n > 0, () -> set.contains(v).join()); is(at + "at text", n > 0 ? Set.of("t" + n) : Set.of(), () -> texts.at(v).readAgreed().join().value());
          is(at + "at count", n, () -> counts.at(v).read().join()); is(at + "inner contains", n > 0, () -> sets.at(v).contains(v).join());
          is(at + "subscribe", n, () -> { var f = new CompletableFuture<Object>(); var s = counts.at(v).subscribe(f::complete); s.ended().whenComplete((x, why) -> f.complete("ended " + (why == null ? x : why))); try { return f.get(3, TimeUnit.SECONDS); } finally { s.close(); } });
          is(at + "reg", Set.of(v), () -> regs.at(i).readAgreed().join().value());
          is(at + "saved", new Box(v), () -> docs.get(k + i).<Box>call(r -> new Edit("get", null, r), Duration.ofSeconds(20)));
          is(at + "history", new Box(v), () -> news.get(k + i).history(null, 5, null).join().messages().getFirst().message());
        }
      }
    }
  }
  public record Pair(String who [2[, Collection<Integer> limit]2]) {}
  /** Version 1's only key of a name is version 2's with 100, and has the bytes of that with 0. */
  static Object key(String type, String text) {
    String who = text.substring(0, 1); int limit = Integer.parseInt(text.substring(1));
    try { return type.equals("k") ? Class.forName("Zoo").getMethod("twin", String.class, int.class).invoke(null, who, limit) : new Pair(who [2[, limit == 0 ? null : limit == 100 ? List.of() : List.of(limit)]2]); }
    catch (ReflectiveOperationException e) { throw new AssertionError(e); }
  }
  static String json(Object o) {
    return switch (o) {
      case Map<?, ?> m -> m.entrySet().stream().map(e -> json(e.getKey()) + ":" + json(e.getValue())).collect(Collectors.joining(",", "{", "}"));
      case Collection<?> c -> c.stream().map(App::json).collect(Collectors.joining(",", "[", "]"));
      case Record r -> "\"" + r.toString().replace("[]", "100").replace("null", "0").replaceAll("^\\w+.who=|limit=|[^a-z0-9]", "") + "\"";
      default -> o.toString();
    };
  }
  /** twin TYPE KIND VERB KEY NUMBER INNER */
  static String twin(String[] w) {
    var s = node.state(); Object k = key(w[1], w[4]), inner = key(w[1], w[6]); Class<Object> type = (Class) k.getClass(); long n = Long.parseLong(w[5]); String name = w[1] + w[2];
    if (w[2].equals("set")) { var set = s.set(name, type);
      switch (w[3]) { case "add" -> set.add(k).join(); case "remove" -> set.remove(k).join(); case "at" -> { return json(set.contains(k).join()); } default -> { return json(set.readAgreed().join().value()); } } return "0"; }
    SharedMap map = s.map(name, type, (Kind) switch (w[2]) { case "count" -> Kind.counter(); case "flag" -> Kind.flag(); case "reg" -> Kind.register(Long.class); case "sets" -> Kind.set(type); default -> Kind.map(type, Kind.counter()); });
    if (w[3].equals("read")) return json(((Agreed) map.readAgreed().join()).value());
    if (w[3].equals("at")) return json(((Agreed) ((Shared) map.at(k)).readAgreed().join()).value());
    boolean adds = w[3].equals("add"), clears = w[3].equals("clear");
    (w[3].equals("remove") ? map.remove(k) : switch (map.at(k)) {
      case SharedCounter c -> adds ? c.add(n) : c.reset();
      case SharedFlag f -> adds ? f.enable() : f.disable();
      case SharedRegister r -> adds ? r.set(n) : r.clear();
      case SharedSet t -> adds ? t.add(inner) : clears ? t.clear() : t.remove(inner);
      case SharedMap m -> adds ? ((SharedCounter) m.at(inner)).add(n) : clears ? m.clear() : m.remove(inner);
      default -> throw new AssertionError();
    }).join();
    return "0";
  }
  public static void main(String[] args) throws Exception {
    groups = java(); groups.putAll((Map) Class.forName("Zoo").getMethod("all").invoke(null));
    if (System.getProperty("only") instanceof String only) groups.keySet().retainAll(List.of(only.split(",")));
    var b = Node.fromFile(Path.of(args[0])).messages(Edit.class, Pair.class, key("k", "a0").getClass()); groups.values().forEach(g -> b.messages(typeOf(g)));
    node = b.start(); node.awaitReady(Duration.ofSeconds(90));
    docs = node.keepSaved("doc", Box.class, new Box(null), Keeper::new); news = node.durableTopics("news", Box.class, Durability.DEFAULT);
    IO.println("ready");
    for (String line; (line = IO.readln()) != null; ) {
      String[] w = line.split(" "); BAD.clear();
      if (w[0].equals("twin")) {
        String order = line;
        try { IO.println(w[7].equals("-") ? twin(w) : docs.get(w[7]).<Box>call(r -> new Edit(order, null, r), Duration.ofSeconds(20)).value); } catch (RuntimeException e) { IO.println("threw " + e); }
        continue;
      }
      try (var pool = Executors.newFixedThreadPool(8)) { groups.forEach((name, values) -> pool.execute(() -> does(name, () -> obey(w[0], w[1], Long.parseLong(w[2]), name, values)))); }
      IO.println(BAD.stream().sorted().collect(Collectors.joining("\t")).replace('\n', ' '));
    }
    Runtime.getRuntime().halt(0);
  }
}
