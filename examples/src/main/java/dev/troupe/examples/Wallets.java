package dev.troupe.examples;

import dev.troupe.log.Saved;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.TypeName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Stream;

/** Wallets that keep their balance through a restart of the node, and pay each order only once. */
public final class Wallets {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** The last order is saved with the balance, so a payer that got no answer may repeat it. */
  @TypeName("wallets.Account")
  record Account(long balance, long lastOrder) {}

  record Pay(long order, long sum, Pid<String> reply) {}

  record Wallet(Saved<Account> account) implements Behavior<Pay> {
    @Override
    public void onMessage(Context<Pay> self, Pay pay) {
      Account now = account.get();
      if (pay.order() <= now.lastOrder()) {
        pay.reply().send("paid already; " + now.balance() + " left");
      } else if (pay.sum() > now.balance()) {
        pay.reply().send("refused; " + now.balance() + " left");
      } else {
        var saved = account.save(new Account(now.balance() - pay.sum(), pay.order()));
        self.onComplete(saved, next -> pay.reply().send("paid; " + next.balance() + " left"));
      }
    }
  }

  static void main() throws IOException {
    Path folder = Files.createTempDirectory("wallets");
    try (Node node = start(folder)) {
      Kept<Pay> ada = wallets(node).get("ada");
      pay(ada, 1, 30);
      pay(ada, 2, 50);
    }
    try (Node node = start(folder)) {
      Kept<Pay> ada = wallets(node).get("ada");
      pay(ada, 2, 50);
      pay(ada, 3, 40);
    }
    try (Stream<Path> files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }

  private static Node start(Path folder) {
    return Node.builder().dataFolder(folder).unsafeSingleCopy().start().awaitReady(PATIENCE);
  }

  private static KeepAlive<Pay> wallets(Node node) {
    return node.keepSaved("wallet", Account.class, new Account(100, 0), Wallet::new);
  }

  private static void pay(Kept<Pay> wallet, long order, long sum) {
    String answer = wallet.call(reply -> new Pay(order, sum, reply), PATIENCE);
    IO.println("Order " + order + ": " + answer);
  }
}
