package com.example.wallets;

import dev.troupe.log.Saved;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.TypeName;
import java.time.Duration;

/** Takes deposits, each of which is pending until a reminder clears it. */
record Wallet(Saved<Wallet.Account> account, Duration timeToClear)
    implements Behavior<Wallet.Message> {
  @TypeName("wallets.Account")
  record Account(long available, long pending, long lastOrder) {}

  sealed interface Message {}

  record Put(Deposit deposit, Pid<Receipt> reply) implements Message {}

  record Get(Pid<Account> reply) implements Message {}

  @TypeName("wallets.Clear")
  record Clear(Deposit deposit) implements Message {}

  @Override
  public void onMessage(Context<Message> self, Message message) {
    Account now = account.get();
    switch (message) {
      case Get(var reply) -> reply.send(now);
      case Put(var deposit, var reply) when deposit.getOrder() <= now.lastOrder() ->
          reply.send(Receipt.newBuilder().setRepeat(true).build());
      case Put(var deposit, var reply) -> {
        // The reminder and the state are saved together, or not at all.
        account.remind(self, "order " + deposit.getOrder(), timeToClear, new Clear(deposit));
        var next =
            new Account(now.available(), now.pending() + deposit.getSum(), deposit.getOrder());
        self.onComplete(account.save(next), _ -> reply.send(Receipt.getDefaultInstance()));
      }
      case Clear(var deposit) -> {
        long sum = deposit.getSum();
        account.save(new Account(now.available() + sum, now.pending() - sum, now.lastOrder()));
      }
    }
  }
}
