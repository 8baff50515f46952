package com.example.wallets;

import com.example.wallets.Wallet.Account;
import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import java.time.Duration;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

/** One node of a service of wallets. */
@SpringBootApplication
public class Application {
  public static void main(String[] arguments) {
    SpringApplication.run(Application.class, arguments);
  }

  @Bean
  KeepAlive<Wallet.Message> wallets(
      Node node, @Value("${wallets.time-to-clear:5s}") Duration time) {
    return node.keepSaved(
        "wallet", Account.class, new Account(0, 0, 0), saved -> new Wallet(saved, time));
  }
}
