import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.state.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/** One writer makes random writes to a map of maps without waiting. Reads, pages and subscribers must match a model. */
@SuppressWarnings({"unchecked", "rawtypes"})
public class Sums extends Mix {
  sealed interface Msg {}
  record Turn() implements Msg {}
  record Baton(Model model, String story) implements Msg {}
  static final dev.troupe.cluster.Factory<Baton, Msg> RUNNER = new dev.troupe.cluster.Factory<>("runner", Baton.class, Msg.class);
  @TypeName("SumKey") record K(int k, List<String> rest) { public String toString() { return "" + k; } }
  /** Its facts are "outer/inner/value", and for a counter "outer/inner/" with the sum. */
  @TypeName("SumModel") record Model(String key, int type, boolean records, Map<String, Long> facts, boolean sure, int rounds) {
    static Model fresh(int types) { return new Model("sum" + Wire.id(), any(types), any(2) == 0, Map.of(), true, 0); }
    Object of(int i) { return records ? new K(i, List.of()) : "" + i; }
    SharedMap map() { Class c = records ? K.class : String.class; return node.state().map(key, c, Kind.map(c, switch (type) { case 0 -> Kind.set(c); case 1 -> Kind.register(c); case 2 -> (Kind) Kind.flag(); default -> (Kind) Kind.counter(); })); }
  }
  record Op(String text, Write write, Consumer<Map<String, Long>> effect) { public String toString() { return text + ":" + (write.outcome().getNow(null) instanceof WriteOutcome.Acknowledged ? "A" : write.outcome().getNow(null)); } }
  static Op drop(String text, Write w, String prefix) { return new Op(text + "(" + prefix + ")", w, f -> f.keySet().removeIf(k -> k.startsWith(prefix))); }
  static Op op(Model m) {
    int a = any(2), b = any(2), v = any(3), k = any(24); var inner = (SharedMap) m.map().at(m.of(a)); Object leaf = inner.at(m.of(b)); String at = a + "/" + b + "/";
    if (k == 0) return any(2) == 0 ? drop("delete", node.state().delete(m.key), "") : drop("clear", m.map().clear(), "");
    if (k == 1) return any(2) == 0 ? drop("remove", m.map().remove(m.of(a)), a + "/") : drop("clear", inner.clear(), a + "/");
    if (k < 4) return drop("remove", inner.remove(m.of(b)), at);
    return switch (leaf) {
      case SharedSet s -> k < 6 ? drop("clear", s.clear(), at) : k < 12 ? drop("remove", s.remove(m.of(v)), at + v)
          : k < 15 ? new Op("addAll(" + at + v, s.addAll(List.of(m.of(v), m.of(0))), f -> { f.put(at + v, 1L); f.put(at + 0, 1L); }) : new Op("add(" + at + v, s.add(m.of(v)), f -> f.put(at + v, 1L));
      case SharedRegister r -> k < 8 ? drop("clear", r.clear(), at) : new Op("set(" + at + v, k < 12 ? r.overwrite(m.of(v)) : r.set(m.of(v)), f -> { f.keySet().removeIf(x -> x.startsWith(at)); f.put(at + v, 1L); });
      case SharedFlag g -> k < 12 ? drop("disable", g.disable(), at) : new Op("enable(" + at, g.enable(), f -> f.put(at, 1L));
      default -> { var c = (SharedCounter) leaf; long n = any(9) - 3; yield k < 8 ? drop("reset", c.reset(), at) : new Op("count(" + at + n, c.add(n), f -> { f.merge(at, n, Long::sum); f.remove(at, 0L); }); }
    };
  }
  static Map<String, Long> flat(String at, Object v, Map<String, Long> to) {
    switch (v) { case Map<?, ?> m -> m.forEach((k, x) -> flat(at + k + "/", x, to)); case Set<?> s -> s.forEach(x -> to.put(at + x, 1L)); case Boolean b -> { if (b) to.put(at, 1L); } default -> { if ((Long) v != 0) to.put(at, (Long) v); } }
    return to;
  }
  static Map<String, Long> flat(String at, Object v) { return flat(at, v, new TreeMap<>()); }
  static List<Op> ops(Model m) { var all = new ArrayList<Op>(); for (int i = any(8); i >= 0; i--) all.add(op(m)); return all; }
  static CompletableFuture<Model> after(Model m, List<Op> ops) {
    return CompletableFuture.allOf(ops.stream().map(o -> o.write.outcome()).toArray(CompletableFuture[]::new)).thenApply(_ -> {
      var f = new HashMap<>(m.facts); boolean sure = true;
      for (Op o : ops) switch (o.write.outcome().join()) { case WriteOutcome.Acknowledged _ -> o.effect.accept(f); case WriteOutcome.Refused _ -> {} default -> sure = false; }
      return new Model(m.key, m.type, m.records, Map.copyOf(f), sure, m.rounds + 1);
    });
  }
  static void alone() {
    Model m = Model.fresh(4); var story = new ArrayList<Object>(); Map whole = new ConcurrentHashMap(), part = new ConcurrentHashMap();
    Function<Map, Consumer<SharedMap.Change>> into = to -> c -> { if (c.snapshot()) to.clear(); to.keySet().removeAll(c.removed()); to.putAll(c.updated()); };
    try (var a = m.map().subscribe(into.apply(whole)); var b = ((SharedMap) m.map().at(m.of(0))).subscribe(into.apply(part))) {
      while (m.rounds < 8 && Flow.on) {
        var ops = ops(m); m = after(m, ops).join(); story.add(now() % 1000000 + "" + ops); sleep(any(200));
        if (!m.sure) return;
        if (any(2) == 0 || !(m.map().readAgreed().exceptionally(_ -> null).join() instanceof Agreed it) || !it.byAllHomes()) continue;
        boolean same = flat("", it.value()).equals(m.facts); check("STA-5", same, m, it, story); story.clear(); story.add(m.facts);
        if (!same) return;
        var keys = new ArrayList<>(); for (var p = (Page) m.map().keys(1).join(); ; p = (Page) m.map().keys(keys.getLast(), 1).join()) { keys.addAll(p.items()); if (!p.more()) break; }
        check("STA-19", keys.size() == ((Map) it.value()).size() && ((Map) it.value()).keySet().containsAll(keys), m, keys, it);
        if (any(4) == 0) check("STA-19 keys", node.state().keys(m.key, 50).join().items().contains(m.key) != keys.isEmpty(), m, it);
        a.catchUp().join(); b.catchUp().join(); var first = new TreeMap<>(m.facts).headMap("1");
        for (int i = 0; i < 100 && !(flat("", whole).equals(m.facts) && flat("0/", part).equals(first)); i++) sleep(10);
        check("STA-8/20", flat("", whole).equals(m.facts) && flat("0/", part).equals(first), m, whole, part);
      }
    }
  }
  /** The same, with each round on another node. That holds only without a partition. */
  record Runner(Baton baton) implements Behavior<Msg> {
    public void onStart(Context<Msg> self) { self.continueWith(baton); }
    public void onMessage(Context<Msg> self, Msg go) {
      self.stop(); var ops = ops(baton.model); Model m = after(baton.model, ops).join(); String story = baton.story + " " + name + "@" + now() % 1000000 + ops;
      if (m.sure && any(3) == 0 && m.map().readAgreed().exceptionally(_ -> null).join() instanceof Agreed it && it.byAllHomes()) {
        boolean same = flat("", it.value()).equals(m.facts); check("STA-4/18", same, m, it, story); story = "" + m.facts;
        if (!same) return;
      }
      if (m.sure && m.rounds < 12) try { node.cluster().start(Wire.peer(), RUNNER, new Baton(m, story), ms(3000)); } catch (CallFailedException _) {}
    }
  }
  static class Writer implements Behavior<Msg> {
    final Saved<Model> saved; boolean busy;
    Writer(Saved<Model> saved) { this.saved = saved; }
    public void onMessage(Context<Msg> self, Msg turn) {
      if (busy) return;
      busy = true; Model m = saved.get().rounds > 30 ? Model.fresh(3) : saved.get();
      if (m.sure && any(2) == 0) { self.onComplete((CompletableFuture<Agreed>) m.map().readAgreed(), it -> { busy = false; boolean same = flat("", it.value()).equals(m.facts); if (it.byAllHomes()) { check("STA-6", same, saved.id(), m, it); if (!same) saved.clear(); } }, _ -> busy = false); return; }
      self.onComplete(saved.save(new Model(m.key, m.type, m.records, m.facts, false, m.rounds)), _ -> {
        var ops = new ArrayList<Op>(); if (!m.sure) ops.add(drop("clear", m.map().clear(), ""));
        ops.addAll(ops(m)); w("WRITES", m.key, ops.stream().map(Op::text).toList()); if (any(15) == 0) self.kill(self.pid());
        self.onComplete(after(m, ops), next -> { w("WROTE", m.key, ops); if (m.sure || !ops.getFirst().write.isCompletedExceptionally()) saved.save(next); busy = false; });
      });
    }
  }
  static void begin() {
    KeepAlive<Msg> writers = node.keepSaved("summer", Model.class, new Model("", 0, false, Map.of(), true, 99), Writer::new, OFTEN.withIdleTimeout(ms(400)));
    node.cluster().define(RUNNER, Runner::new); if (Boolean.getBoolean("whole")) loop(500, () -> node.spawn(new Runner(new Baton(Model.fresh(4), ""))));
    for (int i = 0; i < 3; i++) loop(50, Sums::alone);
    loop(100, () -> writers.get("" + any(14)).send(new Turn())); loop(600, () -> writers.get("" + any(14)).moveTo(Wire.peer()));
  }
}
