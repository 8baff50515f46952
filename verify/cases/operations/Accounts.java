import dev.troupe.log.Saved;
import dev.troupe.names.*;
import dev.troupe.node.*;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.time.*;

/** Accounts with a saved balance. With -Ddurable=true they have a durable topic too. */
public class Accounts {
  @TypeName("accounts.Add") record Add(long sum, Pid<String> reply) {}
  record Account(Saved<Long> balance) implements Behavior<Add> {
    public void onMessage(Context<Add> self, Add add) { long next = balance.get() + add.sum; self.onComplete(balance.save(next), _ -> add.reply.send("ok " + next)); }
  }
  static KeepAlive<Add> accounts;
  static void start(NodeBuilder b) {
    Node n = Ops.node = b.messages(Add.class).start();
    var idle = KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofSeconds(2));
    accounts = Boolean.getBoolean("durable")
        ? n.durableTopics("account", String.class, Long.class, 0L, (Saved<Long> saved, Publisher<String> _) -> new Account(saved), idle, Durability.DEFAULT).entities()
        : n.keepSaved("account", Long.class, 0L, Account::new, idle);
  }
  static Object add(String[] a) { return accounts.get(a[0]).<String>call(r -> new Add(Long.parseLong(a[1]), r), Duration.ofSeconds(12)); }
}
