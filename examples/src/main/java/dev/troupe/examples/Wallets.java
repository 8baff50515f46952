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
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/** Wallets that outlive a restart of the node, pay each order once, and get their loans back. */
public final class Wallets {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final BlockingQueue<Account> REPAID = new LinkedBlockingQueue<>();

  /** The last order is saved with the balance, so a payer that got no answer may repeat it. */
  @TypeName("wallets.Account")
  record Account(long balance, long lastOrder) {
    Account plus(long sum) {
      return new Account(balance + sum, lastOrder);
    }
  }

  sealed interface Order {}

  record Pay(long order, long sum, Pid<String> reply) implements Order {}

  /** The sum comes back by itself after the term, whatever has become of the node meanwhile. */
  record Lend(long sum, Duration term, Pid<Account> reply) implements Order {}

  @TypeName("wallets.Repay")
  record Repay(long sum) implements Order {}

  record Wallet(Saved<Account> account) implements Behavior<Order> {
    @Override
    public void onMessage(Context<Order> self, Order order) {
      switch (order) {
        case Pay pay -> pay(self, pay);
        case Lend(long sum, Duration term, Pid<Account> reply) -> {
          account.remind(self, "loan " + UUID.randomUUID(), term, new Repay(sum));
          self.onComplete(account.save(account.get().plus(-sum)), reply::send);
        }
        case Repay(long sum) -> self.onComplete(account.save(account.get().plus(sum)), REPAID::add);
      }
    }

    private void pay(Context<Order> self, Pay pay) {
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

  static void main() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("wallets");
    try (Node node = start(folder)) {
      Kept<Order> ada = wallets(node).get("ada");
      pay(ada, 1, 30);
      pay(ada, 2, 50);
    }
    try (Node node = start(folder)) {
      Kept<Order> ada = wallets(node).get("ada");
      pay(ada, 2, 50);
      pay(ada, 3, 40);
      Account lent = ada.call(reply -> new Lend(15, Duration.ofSeconds(1), reply), PATIENCE);
      IO.println("Lent 15; " + lent.balance() + " left");
    }
    try (Node node = start(folder)) {
      wallets(node);
      IO.println("Repaid; " + REPAID.take().balance() + " left");
    }
    try (Stream<Path> files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }

  private static Node start(Path folder) {
    return Node.builder()
        .dataFolder(folder)
        .messages(Order.class)
        .unsafeSingleCopy()
        .start()
        .awaitReady(PATIENCE);
  }

  private static KeepAlive<Order> wallets(Node node) {
    return node.keepSaved("wallet", Account.class, new Account(100, 0), Wallet::new);
  }

  private static void pay(Kept<Order> wallet, long order, long sum) {
    String answer = wallet.call(reply -> new Pay(order, sum, reply), PATIENCE);
    IO.println("Order " + order + ": " + answer);
  }
}
