package com.example.wallets;

import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.*;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

/** An application's own executor, which is told in Spring's usual way to finish its jobs. */
@Configuration
@ConditionalOnProperty("own-executor.awaits")
public class OwnExecutor {
  @Bean
  ThreadPoolTaskExecutor taskExecutor(@Value("${own-executor.awaits}") boolean awaits) {
    var executor = new ThreadPoolTaskExecutor();
    executor.setWaitForTasksToCompleteOnShutdown(awaits);
    executor.setAwaitTerminationSeconds(60);
    return executor;
  }
}
