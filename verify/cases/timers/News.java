import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.util.*;

/** Records receipts, and what short-lived subscribers and readers behind forwarders get, of plain and durable topics. */
public class News extends Mix {
  sealed interface Msg {}
  record Say(String op, boolean refuse, Ticket ticket) implements Msg {}
  record Crash() implements Msg {}
  record Attach(Pid<Msg> session) implements Msg {}
  record Passed(Update<String> update) implements Msg {}
  record Told(Event<String> event) implements Msg {}
  record Again() implements Msg {}
  static final Map<String, EntityTopics<Msg, String>> kinds = new java.util.concurrent.ConcurrentHashMap<>(); static KeepAlive<Msg> forwarders; static final int FORWARDERS = 3;
  static final Map<String, Position> stored = new java.util.concurrent.ConcurrentHashMap<>();
  static String some() { return (any(3) == 0 ? "d" : "m") + any(3); }
  static EntityTopics<Msg, String> kind(String id) { return kinds.get(id.substring(0, 1)); }
  static EntityTopic<Msg, String> topic(String id) { return kind(id).get(id.substring(0, 2)); }
  static class Forwarder implements Behavior<Msg> {
    final String id; final List<Pid<Msg>> sessions = new ArrayList<>(); Feed feed;
    Forwarder(String id) { this.id = id; }
    public void onStart(Context<Msg> self) { feed = topic(id).feed(self.pid(), Passed::new); }
    void lend() { if (!id.endsWith("0")) feed.<String, Msg>lend(List.copyOf(sessions), Passed::new); }
    public void onMessage(Context<Msg> self, Msg m) {
      switch (m) { case Attach a -> { if (!sessions.contains(a.session)) { sessions.add(a.session); self.monitor(a.session); } lend(); feed.repeatHead(); } case Crash _ -> self.kill(self.pid()); default -> self.sendAll(sessions, m); }
    }
    public void onDown(Context<Msg> self, Down d) { sessions.remove(d.pid()); lend(); }
  }
  static class Session implements Behavior<Msg> {
    final String me = Wire.id(), id; final From from; final int life; Reader<String> reader;
    Session(String id, From from, int life) { this.id = id; this.from = from; this.life = life; }
    public void onStart(Context<Msg> self) {
      if (any(3) > 0) { reader = kind(id).reader(self.pid(), Passed::new); reader.add(id, from); self.continueWith(new Again()); } else topic(id).subscribe(self.pid(), from, Told::new);
      w("FROM", me, id, from.position(), from.limit(), life, reader != null); if (life > 0) self.sendAfter(ms(life), new Crash());
    }
    void hear(Event<String> e) { event("W " + now() + " " + Wire.JVM + " HEARD " + me + " " + show(e)); if (e instanceof Event.Published<String> p && any(60) == 0) stored.put(id, p.position()); }
    public void onMessage(Context<Msg> self, Msg m) throws Exception {
      switch (m) {
        case Passed p -> reader.onUpdate(p.update, this::hear);
        case Told t -> hear(t.event);
        case Again _ -> self.onComplete(forwarders.get(id + any(FORWARDERS)).reach(), p -> { self.monitor(p); p.send(new Attach(self.pid())); }, _ -> self.sendAfter(ms(200), m));
        default -> self.stop();
      }
    }
    public void onDown(Context<Msg> self, Down d) throws Exception { reader.suspendAll(d.reason(), this::hear); self.sendAfter(ms(50), new Again()); }
  }
  static Object heads(String[] a) { for (String k : kinds.keySet()) for (int i = 0; i < 3; i++) w("HEAD", k + i, topic(k + i).head().join()); return "ok"; }
  static void begin() {
    java.util.function.Function<Publisher<String>, Behavior<Msg>> room = p -> (self, m) -> { if (!(m instanceof Say s)) self.kill(self.pid()); else if (s.refuse) p.reject(s.ticket, "no"); else p.publish(s.op, s.ticket); };
    var rooms = OFTEN.withIdleTimeout(ms(200)).withRestartLimit(new dev.troupe.process.supervision.RestartLimit(Integer.getInteger("restarts", 1000), ms(5000)));
    kinds.put("m", node.entityTopics("memory", String.class, room, rooms));
    kinds.put("d", node.durableTopics("disk", String.class, room, rooms, Durability.DEFAULT));
    forwarders = node.keepAlive("forwarder", Forwarder::new, OFTEN);
    for (int i = 0; i < 6; i++) node.spawn(new Session(some(), From.now(), 0));
    for (int i = 0; i < 3; i++) loop(300, () -> {
      String id = some(), op = Wire.id();
      for (int k = 0; k < 3; k++) { long t = now(); Receipt r = topic(id).submit(new Key("p", op), ticket -> new Say(op, any(8) == 0, ticket)).join();
        w("RECEIPT", op, id, t, r.getClass().getSimpleName(), r instanceof Receipt.Accepted it ? it.position() : "-"); if (!(r instanceof Receipt.Unconfirmed) && any(3) > 0) break; sleep(any(300)); }
    });
    loop(600, () -> { String id = some(); Position p = stored.get(id); From f = p == null || any(4) == 0 ? From.now() : From.after(p); Position limit = any(3) == 0 ? topic(id).head().join() : null; sleep(any(500)); node.spawn(new Session(id, limit == null ? f : f.notBefore(limit), 1 + any(6000))); });
    loop(900, () -> { var e = any(2) == 0 ? topic(some()).entity() : forwarders.get(some() + any(FORWARDERS)); if (any(3) == 0) e.send(new Crash()); else e.moveTo(Wire.peer()); });
    var started = new HashSet<String>();
    loop(500, () -> {
      String id = some(); if (!started.contains(id)) { for (int i = 0; i < FORWARDERS; i++) forwarders.get(id + i).start().join(); sleep(1500); started.add(id); }
      var list = topic(id).subscribers(100).join(); if (list.complete()) check("TOP-13", list.names().size() == FORWARDERS, id, list);
    });
  }
}
