import static java.util.concurrent.CompletableFuture.*;
import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import java.lang.foreign.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** One version only. */
public class Waits implements App.Model {
  record Do(String how, Pid<String> reply) {}
  static final java.lang.invoke.MethodHandle SLEEP = Linker.nativeLinker().downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow("usleep"), FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
  KeepAlive<Do> entities;
  public Object initial() { return ""; }
  public Object edit(String name, Object value) { return name; }
  public Object key(String name) { return name; }
  public Class<?>[] types() { return new Class<?>[] {Do.class}; }
  public void declare(Node node) {
    entities = node.<Do, Long>keepSaved("entity", Long.class, 0L, saved -> (self, it) -> {
      var save = saved.save(1L);
      switch (it.how) {
        case "own" -> save.join();
        case "all" -> allOf(save).join();
        case "get" -> allOf(save.thenApply(n -> n)).get();
        case "any" -> anyOf(save, new CompletableFuture<>()).join();
        case "compose" -> completedFuture(0).thenCompose(_ -> save).join();
        case "second" -> { save.join(); allOf(saved.save(2L)).join(); }
        case "callback" -> { self.onComplete(save, _ -> allOf(saved.save(2L)).join()); return; }
        case "sent" -> allOf(save, node.state().counter("c").readAgreed()).join();
        default -> { var own = new CompletableFuture<Long>(); save.thenAccept(own::complete); own.join(); }
      }
      it.reply.send("answered");
    });
  }
  public Object order(Node node, String[] w) {
    if (w[0].equals("wait")) return Arrays.stream(w[1].split(",")).map(how -> entities.get(how).<String>ask(r -> new Do(how, r), Duration.ofSeconds(15))
        .handle((v, t) -> how + "=" + (t == null ? v : ("" + t).contains("allOf") ? "ended" : ((CallFailedException) t).reason()))).toList().stream().map(CompletableFuture::join).toList();
    var echo = node.<Do>spawn((_, it) -> it.reply.send("")); int count = Integer.parseInt(w[1]); var left = new CountDownLatch(count); long start = System.nanoTime(), worst = 0;
    for (int i = 0; i < count; i++) node.<String>spawn((_, _) -> { try { SLEEP.invokeExact(900_000); } catch (Throwable _) {} left.countDown(); }).send("");
    while (left.getCount() > 0) { long at = System.nanoTime(); echo.<String>call(r -> new Do("", r), App.WAIT); worst = Math.max(worst, System.nanoTime() - at); java.util.concurrent.locks.LockSupport.parkNanos(2_000_000); }
    return worst / 1_000_000 + " ms for the slowest call; all had slept after " + (System.nanoTime() - start) / 1_000_000;
  }
}
