import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.state.*;
import dev.troupe.topics.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Version 2 adds a field, removes one, widens one and adds a constant. */
public class Vers implements App.Model {
  enum Mood { CALM, BUSY [2[, AWAY]2] }
  [T[@RemovedFields("old")]T] record K(String a, [U[int old, int]U][T[boolean fresh, long]T] n) {}
  record Meta(K k, Mood mood) {}
  record Cmd(String what, Meta meta, Pid<String> reply) {}
  record Login(String user, String secret) { Login { if (!secret.isEmpty()) secret = [R[UUID.randomUUID().toString().substring(0, 4) + ]R]"$" + secret.hashCode(); } }
  static final Random R = new Random();
  static K k() { return new K("" + R.nextInt(2), [U[R.nextInt(2)]U][T[R.nextBoolean()]T], R.nextInt(2)); }
  public Object initial() { return new Login("", ""); }
  public Object edit(String name, Object value) { return new Login("ada", name); }
  public Object key(String name) { return name; }
  public Class<?>[] types() { return new Class<?>[] {Cmd.class}; }
  final Set<K> set = ConcurrentHashMap.newKeySet();
  final Map<K, Object> regs = new ConcurrentHashMap<>(), sums = new ConcurrentHashMap<>(), sets = new ConcurrentHashMap<>();
  final Map<Pid<?>, Meta> here = new ConcurrentHashMap<>();
  final List<String> notes = new CopyOnWriteArrayList<>();
  final List<Pid<Object>> pids = new ArrayList<>();
  SharedSet<K> s; SharedMap<K, SharedRegister<K>, Set<K>> r; SharedMap<K, SharedCounter, Long> c; SharedMap<K, SharedSet<K>, Set<K>> m; Presence<Meta> p;
  Topics<Meta> plain, durable; KeepAlive<Cmd> clocks;
  <V> void follow(SharedMap<K, ?, V> map, Map<K, Object> to) { note(map.subscribe(ch -> { ch.removed().forEach(to::remove); to.putAll(ch.updated()); })); }
  void note(dev.troupe.state.Subscription it) { it.ended().whenComplete((_, e) -> notes.add("ended " + e)); }
  public void declare(Node node) {
    var st = node.state();
    s = st.set("s", K.class); r = st.map("r", K.class, Kind.register(K.class)); c = st.map("c", K.class, Kind.counter()); m = st.map("m", K.class, Kind.set(K.class)); p = st.presence("p", Meta.class);
    note(s.subscribe(ch -> { set.removeAll(ch.removed()); set.addAll(ch.added()); }));
    follow(r, regs); follow(c, sums); follow(m, sets);
    note(p.subscribe(ch -> { ch.left().keySet().forEach(here::remove); here.putAll(ch.joined()); }));
    for (int i = 0; i < 3; i++) pids.add(node.spawn((_, _) -> {}));
    plain = node.topics("plain", Meta.class); durable = node.durableTopics("durable", Meta.class, Durability.DEFAULT);
    clocks = node.keepSaved("clock", String.class, "", saved -> (Context<Cmd> self, Cmd cmd) -> {
      switch (cmd.what()) {
        case "set" -> self.onComplete(saved.remind(self, "r" + cmd.meta().mood(), Duration.ofSeconds(3), new Cmd("ring", cmd.meta(), null)), cmd.reply()::send);
        case "ring" -> saved.save(saved.get() + " " + cmd.meta().mood());
        default -> self.onComplete(saved.save(saved.get() + "."), v -> cmd.reply().send(v + saved.reminders().keySet()));
      }});
  }
  public Object order(Node node, String[] w) {
    switch (w[0]) {
      case "step" -> { var bad = new ArrayList<String>(); for (int i = 0; i < 6; i++) { K k = k(), v = k(); int op = R.nextInt(12); try {
        boolean ok = switch (op) {
          case 0 -> { s.add(k).join(); yield s.contains(k).join() && s.readAgreed().join().value().contains(k); }
          case 1 -> { s.remove(k).join(); yield !s.contains(k).join() && !s.readAgreed().join().value().contains(k); }
          case 2 -> { r.at(k).set(v).join(); yield Set.of(v).equals(r.readAgreed().join().value().get(k)) && Set.of(v).equals(r.at(k).readAgreed().join().value()); }
          case 3 -> { r.remove(k).join(); yield !r.readAgreed().join().value().containsKey(k); }
          case 4 -> { long was = c.at(k).readAgreed().join().value(); c.at(k).add(3).join(); yield c.readAgreed().join().value().get(k) == was + 3 && c.at(k).read().join() == was + 3; }
          case 5 -> { c.at(k).reset().join(); yield c.at(k).readAgreed().join().value() == 0; }
          case 6 -> { m.at(k).add(v).join(); yield m.at(k).contains(v).join() && m.at(k).excerpt(1).join().size() == m.readAgreed().join().value().get(k).size(); }
          case 7 -> { m.at(k).remove(v).join(); yield !m.at(k).contains(v).join() && !m.at(k).readAgreed().join().value().contains(v); }
          case 8 -> { m.remove(k).join(); yield m.at(k).readAgreed().join().value().isEmpty(); }
          case 9 -> { p.track(pids.get(R.nextInt(3)), new Meta(k, Mood.BUSY)).join(); yield true; }
          case 10 -> { p.untrack(pids.get(R.nextInt(3))).join(); yield true; }
          default -> { r.at(k).overwrite(v).join(); yield Set.of(v).equals(r.readAgreed().join().value().get(k)); }
        };
        if (!ok) bad.add("WRONG " + op + k + v);
      } catch (CompletionException e) { if (!e.toString().matches("(?s).*(UNKNOWN_PARTS|version).*")) bad.add(op + " " + e); } } return bad; }
      case "compare" -> { var bad = new ArrayList<String>(notes);
        for (var pair : List.of(List.of(s, set), List.of(r, regs), List.of(c, sums), List.of(m, sets), List.of(p, here))) {
          Object read = ((Shared<?, ?>) pair.get(0)).readAgreed().join().value();
          if (!read.equals(pair.get(1))) bad.add("WRONG " + pair + " read " + read); }
        return bad; }
      case "track" -> p.track(pids.get(0), new Meta(k(), Mood.valueOf(w[1]))).join();
      case "listen" -> { for (var t : List.of(plain, durable)) t.get(w[1]).subscribe(node.<Event<Meta>>spawn((_, e) -> notes.add((t == plain ? "p" : "d") + w[1] + ":" + (e instanceof Event.Published<Meta> it ? it.message().mood() : e.getClass().getSimpleName()))), From.now(), e -> e); }
      case "publish" -> { for (var t : List.of(plain, durable)) if (!(t.get(w[1]).publish(new Meta(k(), Mood.valueOf(w[2]))).join() instanceof Receipt.Accepted)) return "not accepted"; }
      case "notes" -> { var all = notes.toString(); notes.clear(); return all; }
      case "place" -> { clocks.get(w[1]).stop().join(); clocks.get(w[1]).start(Placement.on(w[2])).join(); }
      case "clock" -> { return clocks.get(w[1]).<String>call(reply -> new Cmd(w[2], new Meta(k(), Mood.valueOf(w[3])), reply), App.WAIT); }
    }
    return "ok";
  }
}
