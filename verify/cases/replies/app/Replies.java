import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import java.time.Duration;
import java.util.*;

/** Version 2 widens the replies of ids, and changes nothing else. */
public class Replies implements App.Model {
  sealed interface Result {}
  record Done(String text) implements Result {}
  record Failed(String why) implements Result {}
  sealed interface Request {}
  record Job(String how, Pid<Done> done, Pid<Failed> failed) implements Request {}
  record Slow(Pid<Done> done) implements Request {}
  record Front(Pid<Result> reply) {}
  record Plain(Pid<Set<[T[Long]T][U[Integer]U]>> reply) implements Request {}
  record Super(Pid<? super Set<[T[Long]T][U[Integer]U]>> reply) implements Request {}
  record Any(Recipient<Set<[T[Long]T][U[Integer]U]>> reply) implements Request {}
  record Watch(Pid<List<String>> listener, Pid<Set<[T[Long]T][U[Integer]U]>> reply) implements Request {}
  KeepAlive<Request> servers;
  public Object initial() { return ""; }
  public Object edit(String name, Object value) { return name; }
  public Object key(String name) { return name; }
  public Class<?>[] types() { return new Class<?>[] {Request.class, Result.class}; }
  public void declare(Node node) {
    servers = node.<Request>keepAlive("server", _ -> (_, request) -> {
      var ids = Set.of(7[T[L]T]);
      switch (request) {
        case Job job when job.how.equals("done") -> job.done.send(new Done("done"));
        case Job job -> job.failed.send(new Failed("failed"));
        case Slow _ -> {}
        case Plain it -> it.reply.send(ids);
        case Super it -> it.reply.send(ids);
        case Any it -> it.reply.send(ids);
        case Watch it -> it.reply.send(ids);
      }
    });
  }
  public Object order(Node node, String[] w) {
    var server = servers.get("a"); var wait = Duration.ofSeconds(4);
    switch (w[0]) {
      case "place" -> server.start(Placement.on(w[1])).join();
      case "job" -> server.<Result>call(reply -> new Job(w[1], narrow(reply), narrow(reply)), wait);
      case "front" -> node.<Front>spawn((_, it) -> { // It hands the work on, and itself reports that this takes too long.
          server.send(new Slow(narrow(it.reply))); Thread.sleep(300); it.reply.send(new Failed("too slow"));
        }).<Result>call(Front::new, wait);
      default -> {
        var ids = server.<Set<[T[Long]T][U[Integer]U]>>call(reply -> switch (w[1]) {
          case "plain" -> new Plain(reply);
          case "super" -> new Super(reply);
          case "recipient" -> new Any(reply);
          case "listener" -> new Watch(node.spawn((_, _) -> {}), reply);
          default -> new Watch(null, reply);
        }, wait);
        if (!ids.contains(7[T[L]T])) return "WRONG: " + ids + " does not contain 7";
      }
    }
    return "right";
  }
  @SuppressWarnings("unchecked") static <T> Pid<T> narrow(Pid<? super T> pid) { return (Pid<T>) pid; }
}
