import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.node.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Many saved states, steady posts, and a wallet whose field has another type under -Dnew=true. */
public class Crowd {
  @TypeName("crowd.Wallet") record OldWallet(String owner, String cents) {}
  @TypeName("crowd.Wallet") record Wallet(String owner, long cents) {}
  record Ask(String cents, Pid<String> reply) {}
  static KeepAlive<Ask> wallets;
  static RecordStore<Long> many;
  static Topics<String> rooms;

  static void start(NodeBuilder builder) {
    Node node = Ops.node = builder.messages(Ask.class).start();
    many = node.recordStore("many", Long.class, 0L);
    rooms = node.durableTopics("room", String.class, Durability.DEFAULT);
    wallets = Boolean.getBoolean("new")
        ? node.keepSaved("wallet", Wallet.class, new Wallet("", 0), saved -> (_, ask) -> ask.reply.send("" + saved.get().cents))
        : node.keepSaved("wallet", OldWallet.class, new OldWallet("", ""), saved -> (self, ask) ->
            self.onComplete(saved.save(new OldWallet("ada", ask.cents)), _ -> ask.reply.send("ok")));
  }

  static Object wallet(String[] a) { return wallets.get(a[0]).<String>call(reply -> new Ask(a[1], reply), Duration.ofSeconds(10)); }

  static Object fill(String[] a) throws Exception {
    var open = new Semaphore(2000);
    for (long id = Long.parseLong(a[0]); id < Long.parseLong(a[1]); id++) { open.acquire(); store("user-" + id, open); }
    open.acquire(2000);
    return "ok";
  }

  static void store(String id, Semaphore open) {
    many.promise(id).thenCompose(it -> it.commit(7L)).whenComplete((_, failure) -> { if (failure == null) open.release(); else store(id, open); });
  }

  /** Posts 1,000 times a second, and gives the median and the p99 in ms from when each was due, and the failures. */
  static Object post(String[] a) {
    var posts = new ArrayList<CompletableFuture<Double>>();
    long began = System.nanoTime();
    for (int k = 0; k < 1000 * Integer.parseInt(a[0]); k++) {
      long due = began + k * 1_000_000L;
      LockSupport.parkNanos(due - System.nanoTime());
      posts.add(rooms.get("r" + k % 200).publish("x".repeat(200)).thenApply(it -> it instanceof Receipt.Accepted ? (System.nanoTime() - due) / 1e6 : Double.MAX_VALUE));
    }
    List<Double> took = posts.stream().map(CompletableFuture::join).sorted().toList();
    return List.of(took.get(took.size() / 2), took.get(took.size() * 99 / 100), took.stream().filter(it -> it == Double.MAX_VALUE).count());
  }
}
