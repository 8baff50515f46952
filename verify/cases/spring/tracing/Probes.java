package com.example.wallets;

import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.process.supervision.*;
import dev.troupe.topics.*;
import io.micrometer.observation.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.slf4j.MDC;
import org.springframework.context.annotation.*;
import org.springframework.web.bind.annotation.*;

/** Added to the example service. It notes what its handlers see in the file "notes". */
@Configuration
class Probes {
  record Note(String what, Pid<Pid<Note>> reply) {}
  static final Duration WAIT = Duration.ofSeconds(5);
  static volatile String fault = "";

  static void note(String line) {
    try { Files.writeString(Path.of("notes"), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND); } catch (java.io.IOException e) { throw new RuntimeException(e); }
  }
  static void seen(String what) { note(what + " " + MDC.get("traceId") + " " + MDC.get("user")); }

  @Bean Topics<Note> news(Node node) { return node.topics("news", Note.class); }
  @Bean Topics<Note> facts(Node node) { return node.durableTopics("facts", Note.class, Durability.DEFAULT); }

  @Bean KeepAlive<Note> clerks(Node node) {
    return node.keepAlive("clerk", id -> new Behavior<Note>() {
      public void onMessage(Context<Note> self, Note note) {
        seen(note.what());
        if (note.reply() != null) note.reply().send(self.pid());
        if (note.what().equals("chain")) {
          self.onComplete(node.state().counter("c").increment(), _ -> seen("onComplete"));
          self.continueWith(new Note("continueWith", null));
          self.<Note, Pid<Note>>ask(node.<Note>spawn((it, n) -> n.reply().send(it.pid())), reply -> new Note("x", reply), WAIT, _ -> seen("askCallback"));
          self.sendAfter(Duration.ofMillis(50), new Note("timer", null));
        }
      }
    });
  }

  @SuppressWarnings("unchecked")
  static <T extends Throwable> void raise(String where, Observation.Context context) throws T {
    if (!fault.startsWith(context.getName() + ":" + where + ":")) return;
    // The IOException is what a handler in Kotlin throws when its collector is down.
    throw (T) switch (fault.split(":")[2]) { case "error" -> new NoClassDefFoundError("an/Exporter"); case "checked" -> new java.io.IOException("collector down"); default -> new IllegalStateException("collector down"); };
  }

  @Bean ObservationHandler<Observation.Context> reporter() {
    return new ObservationHandler<>() {
      public boolean supportsContext(Observation.Context context) { return true; }
      public void onStart(Observation.Context context) { raise("start", context); }
      public void onStop(Observation.Context context) { raise("stop", context); }
      public void onScopeOpened(Observation.Context context) { raise("open", context); }
      public void onScopeClosed(Observation.Context context) { raise("close", context); }
    };
  }

  @RestController
  record Door(Node node, KeepAlive<Note> clerks, Topics<Note> news, Topics<Note> facts) {
    @GetMapping("/fault") String fault(@RequestParam String is) { return fault = is; }
    @GetMapping("/host") String host(@RequestParam String id) {
      clerks.get(id).start(Placement.on(node.id().name())).join();
      Pid<Note> pid = clerks.get(id).<Pid<Note>>call(reply -> new Note("host", reply), WAIT);
      node.state().group("g", Note.class).join(pid).join();
      node.name("name-" + id, Note.class).register(pid).join();
      for (var kind : List.of(news, facts)) kind.get("t").subscribe(pid, From.now(), e -> e instanceof Event.Published<Note> it ? it.message() : new Note("host", null));
      return "ok";
    }
    @GetMapping("/send") String send(@RequestParam String id, @RequestParam String what) {
      for (int i = 0; i < 20; i++) clerks.get(id).send(new Note(what, null));
      return MDC.get("traceId");
    }
    @GetMapping("/all") String all(@RequestParam String id) {
      MDC.put("user", "ada");
      var clerk = clerks.get(id);
      Pid<Note> pid = clerk.<Pid<Note>>call(reply -> new Note("call", reply), WAIT);
      pid.send(new Note("pid", null));
      pid.offer(new Note("offer", null), WAIT);
      clerk.offer(new Note("offerByName", null), WAIT);
      node.sendAll(List.of(pid), new Note("sendAll", null));
      node.name("name-" + id, Note.class).send(new Note("name", null));
      node.state().group("g", Note.class).publish(new Note("group1", null)).join();
      node.state().group("g", Note.class).publish(new Note("group2", null)).join();
      news.get("t").publish(new Note("topic", null)).join();
      facts.get("t").publish(new Note("durable", null)).join();
      clerk.send(new Note("chain", null));
      MDC.remove("user");
      return MDC.get("traceId");
    }
  }
}
