package com.example.wallets;

import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import java.nio.file.*;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.*;
import org.springframework.scheduling.annotation.*;
import org.springframework.stereotype.Service;
import org.springframework.web.bind.annotation.*;

@Configuration
@EnableAsync
@EnableScheduling
public class Probes {
  static void note(String text) throws Exception {
    Files.writeString(Path.of("notes"), text + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** A bean that depends on the node. Each job charges a card, which takes 12 s, and then credits the wallet. */
  @Service
  public static class Jobs {
    private final WalletController wallets;
    private final String port;

    Jobs(WalletController wallets, @Value("${server.port}") String port) { this.wallets = wallets; this.port = port; }

    @Async
    public void later() throws Exception { pay("async"); }

    @Scheduled(fixedDelay = 100)
    public void poll() throws Exception { if (Files.deleteIfExists(Path.of("due" + port))) pay("scheduled"); }

    private void pay(String wallet) throws Exception {
      note("began " + wallet);
      try {
        Thread.sleep(12_000);
        note("done " + wallet + " " + wallets.put(wallet, 1, 30).strip());
      } catch (Exception failure) {
        note("failed " + wallet + " " + failure);
      }
    }
  }

  @RestController
  record Door(Jobs jobs) {
    @GetMapping("/later")
    String later() throws Exception { jobs.later(); return "queued"; }
  }

  /** Stands for slow beans between the node and its kinds. */
  @Bean
  static BeanPostProcessor slow(@Value("${slow:0}") long seconds) {
    return new BeanPostProcessor() {
      public Object postProcessAfterInitialization(Object bean, String name) {
        try { if (bean instanceof Node) Thread.sleep(1000 * seconds); } catch (InterruptedException e) { throw new IllegalStateException(e); }
        return bean;
      }
    };
  }

  @Bean
  @ConditionalOnProperty("untyped")
  KeepAlive<Object> untyped(Node node) { return node.keepAlive("untyped", id -> (_, _) -> {}); }
}
