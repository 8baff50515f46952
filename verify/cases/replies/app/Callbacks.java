import dev.troupe.log.Saved;
import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.state.Subscription;
import java.net.*;
import java.net.http.*;
import java.time.Duration;
import java.util.concurrent.*;

/** One version only. */
public class Callbacks implements App.Model {
  record Do(String what, int seconds, Pid<String> reply) {}
  static class Entity implements Behavior<Do> {
    final Saved<Long> saved; Subscription prices;
    Entity(Saved<Long> saved) { this.saved = saved; }
    public void onStart(Context<Do> self) { prices = App.node.state().counter("price").subscribe(self.pid(), _ -> new Do("price", 0, null)); }
    public void onMessage(Context<Do> self, Do it) throws Exception {
      switch (it.what) {
        case "price" -> {}
        case "ping" -> it.reply.send("here");
        case "work" -> Thread.sleep(300);
        case "leave" -> { self.onComplete(prices.ended(), _ -> it.reply.send("left")); prices.close(); }
        case "chain" -> { prices.close(); self.onComplete(prices.ended().thenCompose(_ -> App.node.state().counter("price").readAgreed()), _ -> it.reply.send("left")); }
        case "twice", "twice-and-stay" -> {
          self.onComplete(saved.save(1L), _ -> self.onComplete(saved.save(2L), n -> it.reply.send("saved " + n)));
          self.onComplete(saved.cancelReminder("r"), _ -> { if (it.what.equals("twice")) self.stop(); });
        }
        default -> {
          var save = saved.save(1L);
          CompletableFuture<?> both = it.what.equals("http-alone") ? save : CompletableFuture.allOf(save, saved.cancelReminder("r"));
          self.onComplete(both, _ -> it.reply.send("saved"));
          if (it.what.equals("call")) self.<Do>spawn((_, m) -> { Thread.sleep(1000L * m.seconds); m.reply.send(""); }).<String>call(r -> new Do("", it.seconds, r), App.WAIT);
          else HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build().send(HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/" + it.seconds)).timeout(Duration.ofSeconds(15)).build(), HttpResponse.BodyHandlers.discarding());
        }
      }
    }
  }
  static int port; KeepAlive<Do> entities;
  public Object initial() { return ""; }
  public Object edit(String name, Object value) { return name; }
  public Object key(String name) { return name; }
  public Class<?>[] types() { return new Class<?>[] {Do.class}; }
  public void declare(Node node) {
    entities = node.<Do, Long>keepSaved("entity", Long.class, 0L, Entity::new);
    try {
      var server = com.sun.net.httpserver.HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
      server.createContext("/", e -> { try { Thread.sleep(1000L * Integer.parseInt(e.getRequestURI().getPath().substring(1))); } catch (InterruptedException _) {} e.sendResponseHeaders(204, -1); e.close(); });
      server.setExecutor(Executors.newCachedThreadPool()); server.start(); port = server.getAddress().getPort();
    } catch (java.io.IOException e) { throw new IllegalStateException(e); }
  }
  public Object order(Node node, String[] w) {
    var entity = entities.get(w[1]);
    entity.start(Placement.on("n2")).join();
    entity.<String>call(reply -> new Do("ping", 0, reply), App.WAIT);
    if (w[0].equals("do")) return entity.<String>call(reply -> new Do(w[2], w.length > 3 ? Integer.parseInt(w[3]) : 0, reply), App.WAIT);
    entity.send(new Do("work", 0, null));
    var answer = entity.<String>ask(reply -> new Do(w[3], 0, reply), Duration.ofSeconds(3));
    if (w[2].equals("move")) entity.moveTo("n3").join(); else if (w[2].equals("stop")) entity.stop().join();
    return answer.join();
  }
}
