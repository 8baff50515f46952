package com.example.wallets;

import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.process.supervision.*;
import org.springframework.context.annotation.*;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.StringRedisTemplate;

/** A supervised worker that writes its last work to Redis when it stops. The control's template is no bean. */
@Configuration
class Flusher {
  @Bean Supervisor outbox(Node node, StringRedisTemplate bean) {
    var factory = new LettuceConnectionFactory("127.0.0.1", 6379);
    factory.start();
    var own = new StringRedisTemplate(factory);
    bean.opsForValue().set("started", "yes");
    own.opsForValue().set("started", "yes");
    return node.supervise(SupervisorSpec.of("root", Strategy.ONE_FOR_ONE, ChildSpec.worker("outbox", () -> new Behavior<String>() {
      public void onStart(Context<String> self) { self.trapExits(true); }
      public void onMessage(Context<String> self, String mail) {}
      public void onStop(Context<String> self, Reason reason) {
        try { (Probes.fault.equals("plain") ? own : bean).opsForValue().set("last", "work"); Probes.note("flushed " + reason); } catch (RuntimeException e) { Probes.note("unflushed " + e); }
      }
    })));
  }
}
