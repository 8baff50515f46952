import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.concurrent.*;

/** An entity asks for its own move, which ends nothing, and has a callback on a later stage of that. */
public class Stay extends Mix {
  record Do(String what, Pid<String> reply) {}
  static KeepAlive<Do> kind;
  static void handle(String id, Context<Do> self, Do d) {
    var first = d.what.equals("where") ? kind.get(id).whereIs() : kind.get(id).moveTo(d.what.equals("home") ? node.id().name() : "n9");
    self.onComplete(first.thenCompose(v -> { w("ANSWER", id, v); return CompletableFuture.supplyAsync(() -> v, CompletableFuture.delayedExecutor(1000, TimeUnit.MILLISECONDS)); }), _ -> d.reply.send("ran"));
  }
  static Object go(String[] a) { return kind.get(a[0]).<String>ask(r -> new Do(a[1], r), ms(5000)).handle((v, t) -> t == null ? v : "LOST_" + (t instanceof CallFailedException c ? c.reason() : t)).join(); }
  static void begin() { node.cluster().register(Do.class); kind = node.keepAlive("stay", id -> (self, d) -> handle(id, self, d), KeepAliveOptions.DEFAULT.withIdleTimeout(ms(200))); }
}
