import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/** One version only. */
public class Where implements App.Model {
  KeepAlive<String> plain, idle; EntityTopics<String, String> rooms;
  final Set<String> running = ConcurrentHashMap.newKeySet(); final List<String> seen = new CopyOnWriteArrayList<>();
  public Object initial() { return ""; }
  public Object edit(String name, Object value) { return name; }
  public Object key(String name) { return name; }
  static void sleep(long ms) { try { Thread.sleep(ms); } catch (InterruptedException _) {} }
  static String where(Kept<?> it) { long at = System.nanoTime(); return it.whereIs().join() + " in " + (System.nanoTime() - at) / 1_000_000 + " ms"; }
  public void declare(Node node) {
    plain = node.<String>keepAlive("plain", id -> new Behavior<String>() {
      public void onStart(Context<String> self) { running.add(id); if (id.equals("own")) seen.add("start " + where(plain.get(id))); if (id.equals("slow") && self.pid().node().name().equals("n3")) sleep(7000); }
      public void onStop(Context<String> self, Reason why) { running.remove(id); if (id.equals("own")) seen.add("stop " + where(plain.get(id))); }
      public void onMessage(Context<String> self, String it) { if (it.equals("crash")) throw new IllegalStateException(); self.stop(); }
    });
    idle = node.<String, Long>keepSaved("idle", Long.class, 0L, saved -> (self, _) -> saved.remind(self, "r", Duration.ofHours(1), "ring"), KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofMillis(200)));
    rooms = node.<String, String>durableTopics("room", String.class, _ -> (_, _) -> {}, KeepAliveOptions.DEFAULT, Durability.DEFAULT);
  }
  public Object order(Node node, String[] w) {
    if (w[0].equals("count")) return running.stream().filter(id -> Integer.parseInt(id) % 2 == 0).count() + " " + running.stream().filter(id -> Integer.parseInt(id) % 2 == 1).count();
    if (w[0].equals("fill")) { IntStream.range(0, Integer.parseInt(w[1])).mapToObj(i -> plain.get("" + i).start()).toList().forEach(CompletableFuture::join); for (int i = 1; i < Integer.parseInt(w[1]); i += 2) plain.get("" + i).send("end"); return "ok"; }
    Kept<String> it = w[1].equals("dormant") ? rooms.get("a").entity() : (w[1].equals("idle") ? idle : plain).get(w[1]);
    it.start(Placement.on("n2")).join();
    switch (w[1]) {
      case "stopped" -> it.stop().join();
      case "idle" -> { it.send(""); sleep(1500); }
      case "dormant" -> { rooms.get("a").subscribe(node.<Event<String>>spawn((_, _) -> {}), From.now(), e -> e); sleep(500); it.stop().join(); sleep(1000); }
      case "crashing" -> { for (int i = 0; i < 30; i++) { it.send("crash"); sleep(60); } }
      case "slow" -> { it.moveTo("n3"); sleep(500); }
      default -> { it.moveTo("n3").join(); it.moveTo("n2").join(); }
    }
    return where(it) + " " + seen;
  }
}
