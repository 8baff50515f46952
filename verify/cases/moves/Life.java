import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/** Entities of four kinds that are started, stopped and ended in bulk. An id begins with its kind's letter. */
public class Life extends App {
  sealed interface Msg {}
  record Do(String what, Pid<String> reply) implements Msg {}
  static final Map<Character, Function<String, Kept<Msg>>> kinds = new HashMap<>(); static final Map<String, Pid<?>> runs = new ConcurrentHashMap<>();
  record Being(String id) implements Behavior<Msg> {
    public void onStart(Context<Msg> self) { runs.put(id, self.pid()); event("UP " + id); }
    public void onStop(Context<Msg> self, Reason why) { event("DOWN " + id + " " + why); }
    public void onMessage(Context<Msg> self, Msg m) {
      Do d = (Do) m;
      switch (d.what) {
        case "quit" -> self.stopAndReply(Reason.NORMAL, d.reply, "");
        case "kill" -> { d.reply.send(""); node.name("nobody" + id, String.class).send(""); self.kill(self.pid()); }
        default -> d.reply.send("");
      }
    }
  }
  static void declare() {
    var o = KeepAliveOptions.DEFAULT;
    kinds.put('k', node.<Msg>keepAlive("k", Being::new)::get); kinds.put('s', node.<Msg, Long>keepSaved("s", Long.class, 0L, s -> new Being(s.id()))::get);
    EntityTopics<Msg, String> t = node.entityTopics("t", String.class, p -> new Being(p.id()), o), d = node.durableTopics("d", String.class, p -> new Being(p.id()), o, Durability.DEFAULT);
    kinds.put('t', id -> t.get(id).entity()); kinds.put('d', id -> d.get(id).entity());
  }
  /** ID:OP+OP... for each entity. Answers with the ids whose steps were all confirmed. */
  static Object steps(String[] a) {
    var all = new ArrayList<CompletableFuture<String>>();
    for (String word : a) {
      String[] w = word.split("[:+]"); var e = kinds.get(w[0].charAt(0)).apply(w[0]); CompletableFuture<?> f = CompletableFuture.completedFuture("");
      for (String op : Arrays.copyOfRange(w, 1, w.length)) f = f.thenCompose(_ -> step(e, op).thenApply(_ -> ""));
      all.add(f.handle((_, t) -> t == null ? " " + w[0] : ""));
    }
    return "ok" + String.join("", all.stream().map(CompletableFuture::join).toList());
  }
  static CompletableFuture<?> step(Kept<Msg> e, String op) {
    return switch (op) { case "start" -> e.start(); case "stop" -> e.stop(); case "n1", "n2", "n3" -> e.moveTo(op); default -> e.<String>ask(r -> new Do(op, r), ms(6000)); };
  }
  static Object running(String[] a) { return "ok " + String.join(" ", runs.entrySet().stream().filter(e -> node.isAlive(e.getValue())).map(Map.Entry::getKey).toList()); }
}
