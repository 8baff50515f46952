import dev.troupe.cluster.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.*;

/** One client at a time starts, stops, moves and registers a name, through any node, and asks any node who holds it. */
public class Roll extends Mix {
  sealed interface Msg {}
  record Ask(String what, String id, Pid<String> reply) implements Msg {}
  static final Factory<String, Msg> AGENT = new Factory<>("agent", String.class, Msg.class); static KeepAlive<Msg> kept;
  static String where(Named<Msg> n) { return n.whereIs().join().map(Object::toString).orElse("nobody"); }
  static void serve(Context<Msg> self, Msg m) {
    Ask a = (Ask) m; var e = kept.get(a.id); var desk = node.name(a.id, Msg.class); Object v; self.idleTimeout(ms(60000));
    try {
      v = switch (a.what) {
        case "start" -> e.start().join(); case "reach" -> e.reach().join(); case "stop" -> e.stop().join(); case "move" -> e.moveTo(Wire.peer()).join(); case "where" -> where(e);
        case "sendstop" -> { e.send(new Ask("", "", null)); yield e.stop().join(); }
        case "register" -> switch (desk.register(self.pid()).join()) { case Registration.Held<Msg> _ -> self.pid(); case Registration.Taken<Msg> t -> t.holder(); default -> "?"; };
        case "unregister" -> desk.unregister(self.pid()).join(); case "who" -> where(desk); case "token" -> desk.fencingToken(self.pid()).exceptionally(_ -> 0L).join();
        case "quit" -> { self.stop(); yield ""; } default -> "";
      };
    } catch (java.util.concurrent.CompletionException x) { v = "?"; }
    if (a.reply != null) a.reply.send("" + v);
  }
  static String ask(Pid<Msg> p, String what, String id) { return p.<String>call(r -> new Ask(what, id, r), ms(70000)); }
  static void story(boolean entity) {
    var agents = new ArrayList<Pid<Msg>>(); String id = "roll" + Wire.id(), holder = "nobody"; var story = new ArrayList<String>(); boolean runs = false, moving = false; long token = 0;
    try {
      for (int i = 0; i < 3; i++) agents.add(node.cluster().start(Wire.peer(), AGENT, "", ms(2000)));
      for (int i = 0; i < 20; i++) {
        var p = agents.get(any(3)); var all = entity ? List.of("start", "reach", "stop", "sendstop", "move", "where", "where") : List.of("register", "unregister", "who", "token");
        String what = all.get(any(all.size())), v = ask(p, what, id); story.add(now() % 1000000 + ":" + p + ":" + what + "=" + v); boolean own = holder.equals("" + p), right = true;
        if (v.equals("?")) return;
        switch (what) {
          case "start", "reach" -> { runs = true; moving = false; }
          case "stop" -> { check("NAM-11 stopped", runs || v.equals("false"), id, story); runs = false; }
          case "sendstop" -> runs = false;
          case "move" -> { moving = true; check("NAM-11 stopped", runs || v.equals("false"), id, story); }
          case "where" -> { if (!runs) check("NAM-11/15 stopped", v.equals("nobody"), id, story); else if (Boolean.getBoolean("gentle") && !moving) check("NAM-5 entity", !v.equals("nobody"), id, story); }
          case "register" -> { right = v.equals(holder.equals("nobody") ? "" + p : holder); holder = v; }
          case "unregister" -> { right = v.equals("" + own); if (own) holder = "nobody"; }
          case "who" -> right = v.equals(holder);
          default -> { long t = Long.parseLong(v); right = t == 0 || own && t >= token; token = Math.max(t, token); }
        }
        if (!right) agents.forEach(a -> ask(a, "ping", id));
        if (!entity) check("NAM-1/2/4/5", right, id, story);
        if (!right) return;
        sleep(any(3) * any(60));
      }
      if (entity) kept.get(id).stop();
    } finally { agents.forEach(a -> a.send(new Ask("quit", id, null))); }
  }
  /** SECONDS POLLED: calls a name once its registration is confirmed. If POLLED, another thread has been sending to it since before. */
  static Object greet(String[] a) {
    Flow.on = false; var seen = new TreeMap<String, Integer>();
    for (long end = now() + 1000 * Long.parseLong(a[0]); now() < end; ) {
      String id = "greet" + Wire.id(), v = "answered"; var desk = node.name(id, Msg.class); var agent = node.cluster().start(Wire.peer(), AGENT, "", ms(5000)); var over = new java.util.concurrent.atomic.AtomicBoolean(!a[1].equals("True"));
      Thread.startVirtualThread(() -> { while (!over.get()) desk.sendTracked(new Ask("ping", id, null)).exceptionally(_ -> null).thenAccept(p -> over.compareAndSet(false, p != null)).join(); });
      if (ask(agent, "register", id).equals("" + agent)) {
        try { desk.<String>call(r -> new Ask("ping", id, r), ms(5000)); } catch (CallFailedException e) { v = e.reason() + (where(desk).equals("" + agent) ? "_THOUGH_HELD" : ""); }
        seen.merge(v, 1, Integer::sum);
      }
      over.set(true); agent.send(new Ask("quit", id, null));
    }
    return seen;
  }
  static void begin() {
    kept = node.keepAlive("roll", _ -> (_, _) -> {}); node.cluster().define(AGENT, _ -> Roll::serve);
    for (int i = 0; i < 3; i++) { boolean entity = i > 0; loop(100, () -> story(entity)); }
  }
}
