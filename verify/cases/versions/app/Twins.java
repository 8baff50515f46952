import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.state.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/** An old K(a) is K(a, []) in version 2, and is stored where K(a, null) is. Random writes are held against a model. */
public class Twins implements App.Model {
  record K(String a [2[, Collection<String> tags]2]) {}
  record Run(int i, boolean fast, String plan, Pid<String> reply) {}
  static final Random R = new Random();
  static K k(String a, int how) { return new K(a [2[, how == 0 ? List.of() : how == 1 ? null : List.of("x")]2]); }
  static SharedSet<K> s(int i) { return App.node.state().set("s" + i, K.class); }
  static SharedMap<K, SharedRegister<String>, Set<String>> r(int i) { return App.node.state().map("r" + i, K.class, Kind.register(String.class)); }
  static SharedMap<K, SharedCounter, Long> c(int i) { return App.node.state().map("c" + i, K.class, Kind.counter()); }
  public Object initial() { return ""; }
  public Object edit(String name, Object value) { return name; }
  public Object key(String name) { return name; }
  public Class<?>[] types() { return new Class<?>[] {K.class, Run.class}; }
  KeepAlive<Run> writers;
  final Map<Integer, Set<K>> sets = new ConcurrentHashMap<>();
  final Map<Integer, Map<K, Object>> regs = new ConcurrentHashMap<>();
  public void declare(Node node) { writers = node.keepAlive("writer", _ -> (_, run) -> run.reply().send(run.plan().isEmpty() ? fuzz(run.i(), run.fast()) : play(run.i(), run.plan()))); }

  /** "+1" writes the key with null, and "-0" removes the one with []. A full stop waits for all writes so far. */
  static String play(int i, String plan) {
    var set = new HashSet<>(Set.of(k("a", 0))); var waits = new ArrayList<Write>();
    for (int at = 0; at < plan.length(); at++) {
      if (plan.charAt(at) == '.') { waits.forEach(Write::join); continue; }
      boolean add = plan.charAt(at) == '+'; K k = k("a", plan.charAt(++at) - '0');
      waits.addAll(add ? List.of(s(i).add(k), r(i).at(k).set("v" + at)) : List.of(s(i).remove(k), r(i).remove(k)));
      if (add) set.add(k); else set.remove(k);
    }
    Object inSet = s(i).readAgreed().join().value(), inMap = r(i).readAgreed().join().value().keySet();
    return (set.equals(inSet) ? "" : "WRONG set " + App.show(inSet)) + (set.equals(inMap) ? "" : " WRONG map " + App.show(inMap));
  }

  static String fuzz(int i, boolean fast) {
    var set = new HashSet<>(Set.of(k("a", 0))); var reg = new HashMap<>(Map.of(k("a", 0), Set.of("old"))); var sum = new HashMap<>(Map.of(k("a", 0), 7L));
    var log = new StringBuilder("#" + i);
    try {
      for (int round = 0; round < 3; round++) {
        var waits = new ArrayList<Runnable>(); log.append(" |");
        var order = new ArrayList<>(List.of(0, 1)); Collections.shuffle(order);
        for (int how : order) {
          K k = k("a", how); boolean add = R.nextBoolean(); log.append(add ? " +" : " -").append(how); String v = "v" + round + how;
          var ws = add ? List.of(s(i).add(k), r(i).at(k).set(v), c(i).at(k).add(1)) : List.of(s(i).remove(k), r(i).remove(k), c(i).remove(k));
          if (add) { set.add(k); reg.put(k, Set.of(v)); sum.merge(k, 1L, Long::sum); } else { set.remove(k); reg.remove(k); sum.remove(k); }
          for (var w : ws) if (fast) waits.add(w::join); else w.join();
        }
        waits.forEach(Runnable::run);
        Object got = List.of(s(i).readAgreed().join().value(), r(i).readAgreed().join().value(), c(i).readAgreed().join().value()), want = List.of(set, reg, sum);
        if (!got.equals(want)) return log + " WRONG got " + got + " want " + want;
        for (int how : order) { K k = k("a", how);
          if (s(i).contains(k).join() != set.contains(k)) return log + " WRONG contains " + k;
          if (!r(i).at(k).readAgreed().join().value().equals(reg.getOrDefault(k, Set.of())) || !r(i).at(k).read().join().equals(reg.getOrDefault(k, Set.of()))) return log + " WRONG at " + k;
          if (!c(i).at(k).readAgreed().join().value().equals(sum.getOrDefault(k, 0L))) return log + " WRONG sum " + k;
        }
        for (int n : List.of(1, 5)) try { var e = s(i).excerpt(n).join(); if (e.size() != set.size()) return log + " WRONG excerpt " + n + " " + e + " want " + set; } catch (CompletionException e) { if (!e.toString().contains("pages")) throw e; }
      }
    } catch (RuntimeException e) { return log + " threw " + e; }
    return "";
  }

  public Object order(Node node, String[] w) {
    int n = Integer.parseInt(w[1]); var bad = new ArrayList<String>();
    switch (w[0]) {
      case "fill" -> { for (int i = 0; i < n; i++) List.of(s(i).add(k("a", 0)), r(i).at(k("a", 0)).set("old"), c(i).at(k("a", 0)).add(7)).forEach(it -> it.join()); }
      case "listen" -> { for (int i = 0; i < n; i++) { Set<K> set = ConcurrentHashMap.newKeySet(); Map<K, Object> map = new ConcurrentHashMap<>(); sets.put(i, set); regs.put(i, map);
        s(i).subscribe(ch -> { set.removeAll(ch.removed()); set.addAll(ch.added()); }); r(i).subscribe(ch -> { ch.removed().forEach(map::remove); map.putAll(ch.updated()); }); } }
      case "compare" -> { for (int i = 0; i < n; i++) if (!sets.get(i).equals(s(i).readAgreed().join().value()) || !regs.get(i).equals(r(i).readAgreed().join().value())) bad.add(i + " heard " + sets.get(i) + regs.get(i) + " read " + s(i).read().join() + r(i).read().join()); }
      case "play" -> { var seen = new TreeMap<String, Integer>(); for (int i = n; i < Integer.parseInt(w[2]); i++) { int at = i;
        String it = w[3].equals("thread") ? play(i, w[4]) : writers.get("" + i).<String>call(reply -> new Run(at, false, w[4], reply), App.WAIT); seen.merge(it.isEmpty() ? "right" : it, 1, Integer::sum); } return seen; }
      case "fuzz" -> { for (int i = n; i < Integer.parseInt(w[2]); i++) { int at = i; boolean fast = Boolean.parseBoolean(w[4]);
        String it = w[3].equals("thread") ? fuzz(i, fast) : writers.get("" + i).<String>call(reply -> new Run(at, fast, "", reply), App.WAIT); if (!it.isEmpty()) bad.add(it); } }
    }
    return bad;
  }
}
