import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.*;

/** Short-lived workers that each send one message to an entity, and a watched stream of messages by pid. */
public class Stall extends App {
  sealed interface Msg {}
  record Job(String id) implements Msg {}
  record Beat(long sent, String pad) implements Msg {}
  static KeepAlive<Msg> boxes, movers; static volatile boolean on = true;
  static void declare() {
    boxes = node.keepAlive("box", _ -> (_, m) -> { switch (m) {
      case Job j -> event("GOT " + j.id);
      case Beat b -> { long late = System.currentTimeMillis() - b.sent; if (late > 500) event("LATE " + late); }
    } });
    movers = node.keepAlive("mover", _ -> new Behavior<Msg>() {
      public void onMessage(Context<Msg> self, Msg m) { event("GOT " + ((Job) m).id); }
      public void onStop(Context<Msg> self, Reason why) { if (Integer.getInteger("stop") instanceof Integer t) sleep(t); }
    }, Boolean.getBoolean("idle") ? KeepAliveOptions.DEFAULT.withIdleTimeout(ms(200)) : KeepAliveOptions.DEFAULT);
  }
  static Object begin(String[] a) {
    var peers = new ArrayList<Pid<Msg>>();
    for (String n : a) { var p = boxes.get(name + n).start(Placement.on(n)).join(); peers.add(p); node.whenDown(p).thenAccept(why -> event("DOWN " + why)); }
    Thread.startVirtualThread(() -> {
      for (int i = 0; on; i++, sleep(40)) {
        String id = name + "-" + i; peers.forEach(p -> p.send(new Beat(System.currentTimeMillis(), "x".repeat(Integer.getInteger("pad", 0)))));
        node.spawn(Script.<Msg>of(_ -> { boxes.get(id).send(new Job(id)); event("SENT " + id); }));
      }
    });
    return "ok";
  }
  /** NODES MOVES: one long-lived process sends to 30 entities by name, and a thread moves them. */
  static Object move(String[] a) {
    int[] n = {0}; Set<Pid<?>> watched = java.util.concurrent.ConcurrentHashMap.newKeySet();
    Pid<String> sender = node.spawn((_, _) -> {
      String to = "" + Flow.any(30), id = name + "-" + to + "-" + ++n[0];
      movers.get(to).sendTracked(new Job(id)).whenComplete((p, t) -> {
        event(t == null ? "SENT " + id + " " + p : "BACK " + id);
        if (t == null && watched.add(p)) node.whenDown(p).thenAccept(why -> event("DOWN " + p + " " + why));
      });
    });
    Thread.startVirtualThread(() -> { for (; on; sleep(Flow.any(40))) sender.send(""); });
    if (a[1].equals("True")) Thread.startVirtualThread(() -> { for (; on; sleep(Flow.any(120))) movers.get("" + Flow.any(30)).moveTo("n" + (1 + Flow.any(Integer.parseInt(a[0])))).thenAccept(it -> event("MOVED " + it)); });
    return "ok";
  }
  static Object end(String[] a) { on = false; return "ok"; }
}
