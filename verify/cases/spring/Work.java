package com.example.wallets;

import java.nio.file.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.*;
import org.springframework.core.env.Environment;
import org.springframework.scheduling.annotation.*;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.stereotype.Service;
import org.springframework.web.bind.annotation.*;

@Configuration
@EnableAsync
@EnableScheduling
public class Work {
  static void note(String text) throws Exception {
    Files.writeString(Path.of("notes"), text + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** Each job charges a card, which like a read from a socket ignores interrupts, and then credits a wallet. */
  @Service
  public static class Jobs {
    private final WalletController wallets;
    private final Environment settings;
    private final AtomicInteger count = new AtomicInteger();

    Jobs(WalletController wallets, Environment settings) { this.wallets = wallets; this.settings = settings; }

    @Async
    public void later() throws Exception { pay("async"); }

    @Scheduled(fixedDelay = 100)
    public void delay() throws Exception { pay("delay"); }

    @Scheduled(fixedRate = 1000)
    public void rate() throws Exception { pay("rate"); }

    @Scheduled(cron = "${cron:-}")
    public void cron() throws Exception { pay("cron"); }

    @Async
    @Scheduled(fixedRate = 1000)
    public void fanned() throws Exception { pay("fanned"); }

    private void pay(String kind) throws Exception {
      long millis = settings.getProperty("job." + kind, Long.class, 0L);
      if (millis == 0 || !Files.exists(Path.of("go"))) return;
      String wallet = kind + ProcessHandle.current().pid() + "-" + count.incrementAndGet(), result;
      note(System.currentTimeMillis() + " began " + wallet);
      try {
        new CompletableFuture<>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS).join();
        Thread.interrupted();
        result = " done " + wallet + " " + wallets.put(wallet, 1, 30).strip();
      } catch (Exception failure) {
        result = " failed " + wallet + " " + failure;
      }
      note(System.currentTimeMillis() + result);
    }
  }

  /** Prepares a batch, which takes a while, and then hands one job to the executor. */
  @Service
  public static class Batches {
    private final Jobs jobs;
    private final Environment settings;

    Batches(Jobs jobs, Environment settings) { this.jobs = jobs; this.settings = settings; }

    @Scheduled(fixedDelay = 100)
    public void batch() throws Exception {
      long millis = settings.getProperty("batch", Long.class, 0L);
      if (millis == 0 || !Files.exists(Path.of("go"))) return;
      Thread.sleep(millis);
      jobs.later();
    }
  }

  @RestController
  record Door(Jobs jobs) {
    @GetMapping("/later")
    String later() throws Exception { jobs.later(); return "queued"; }
  }

  @Bean
  @ConditionalOnProperty("own")
  ThreadPoolTaskExecutor taskExecutor(Environment settings) {
    var executor = new ThreadPoolTaskExecutor();
    executor.setWaitForTasksToCompleteOnShutdown(settings.getProperty("own").equals("all"));
    executor.setAwaitTerminationSeconds(60);
    return executor;
  }
}
