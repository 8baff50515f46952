import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.*;
import java.util.concurrent.*;

/** Entities that are busy while their node closes. */
public class Ends extends App {
  sealed interface Msg {}
  record Do(Pid<String> reply) implements Msg {}
  static Map<String, KeepAlive<Msg>> kinds = new TreeMap<>();
  static CompletableFuture<String> later() { return new CompletableFuture<String>().completeOnTimeout("", 2, TimeUnit.SECONDS); }
  record Spoke(String id, String how) implements Behavior<Msg> {
    public void onMessage(Context<Msg> self, Msg m) {
      Pid<Msg> hub = kinds.get("hub").get(id).reach().join(); ((Do) m).reply.send("ok");
      switch (how) {
        case "exit-reason", "exit-plain" -> { self.trapExits(true); self.link(hub); self.onComplete(later(), _ -> {}); }
        case "down-reason" -> { self.monitor(hub); self.onComplete(later(), _ -> {}); }
        case "call-reason" -> { try { hub.<String>call(Do::new, ms(20000)); } catch (CallFailedException f) { self.stop(f.reason()); } }
        case "call-throws" -> hub.<String>call(Do::new, ms(20000));
        case "ask-reason" -> self.onComplete(hub.<String>ask(Do::new, ms(20000)), _ -> {}, f -> self.stop(((CallFailedException) f).reason()));
        case "own-in-callback" -> self.onComplete(later(), _ -> self.stop(Reason.SHUTDOWN));
        default -> {}
      }
    }
    public void onExit(Context<Msg> self, Exit e) { if (how.equals("exit-plain")) self.stop(); else self.stop(e.reason()); }
    public void onDown(Context<Msg> self, Down d) { self.stop(d.reason()); }
  }
  static void declare() {
    kinds.put("hub", node.keepAlive("hub", _ -> (_, _) -> {}));
    for (String how : "exit-reason exit-plain down-reason call-reason call-throws ask-reason own-in-callback".split(" ")) kinds.put(how, node.keepAlive(how, id -> new Spoke(id, how)));
  }
  static Object start(String[] a) { kinds.values().forEach(k -> k.get(a[0]).start(Placement.on("n1")).join()); return "ok"; }
  static Object use(String[] a) { kinds.forEach((how, k) -> { if (!how.equals("hub")) k.get(a[0]).<String>call(Do::new, ms(9000)); }); return "ok"; }
  static Object count(String[] a) { var b = new StringBuilder("ok"); kinds.forEach((how, k) -> b.append((" " + how).repeat(k.localCount()))); return b; }
  static Object close(String[] a) { node.close(); Runtime.getRuntime().halt(0); return ""; }
}
