import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.state.*;
import dev.troupe.topics.*;
import java.util.*;

/** With the trigger, version 2 has Long wherever version 1 has Integer. */
public class Wide implements App.Model {
  record Count(int add, Pid<[U[Integer]U][T[Long]T]> reply) {}
  record Banned(Pid<Set<[U[Integer]U][T[Long]T]>> reply) {}
  KeepAlive<Banned> bans;
  static final Class<[U[Integer]U][T[Long]T]> N = [U[Integer]U][T[Long]T].class;
  static [U[int]U][T[long]T] n(String text) { return Integer.parseInt(text); }
  KeepAlive<Count> counts;
  Topics<[U[Integer]U][T[Long]T]> numbers;
  public Object initial() { return ""; }
  public Object edit(String name, Object value) { return name; }
  public Object key(String name) { return name; }
  public Class<?>[] types() { return new Class<?>[] {Count.class, Banned.class}; }
  public void declare(Node node) {
    counts = node.keepSaved("count", N, n("0"), saved -> (Context<Count> self, Count c) -> self.onComplete(saved.save(saved.get() + c.add()), c.reply()::send));
    bans = node.keepAlive("bans", _ -> (_, ask) -> ask.reply().send(Set.of(n("7"))));
    numbers = node.durableTopics("number", N, Durability.DEFAULT);
  }
  public Object order(Node node, String[] w) {
    var banned = node.state().set("banned", N);
    var names = node.state().map("names", N, Kind.register(String.class));
    switch (w[0]) {
      case "ban" -> banned.add(n(w[1])).join();
      case "unban" -> banned.remove(n(w[1])).join();
      case "is-banned" -> { return banned.contains(n(w[1])).join(); }
      case "banned" -> { return banned.readAgreed().join(); }
      case "name" -> names.at(n(w[1])).set(w[2]).join();
      case "name-of" -> { return names.at(n(w[1])).readAgreed().join(); }
      case "host-bans" -> bans.get("all").start(Placement.on(w[1])).join();
      case "may-enter" -> { Set<[U[Integer]U][T[Long]T]> ids = bans.get("all").call(Banned::new, App.WAIT); return !ids.contains(n(w[1])) + ", since banned are " + ids; }
      case "place" -> { counts.get(w[1]).stop().join(); counts.get(w[1]).start(Placement.on(w[2])).join(); }
      case "count" -> { [U[Integer]U][T[Long]T] sum = counts.get(w[1]).call(reply -> new Count(Integer.parseInt(w[2]), reply), App.WAIT); return sum; }
      case "publish" -> { return numbers.get("t").publish(n(w[1])).join(); }
      case "numbers" -> { return numbers.get("t").history(null, 10, null).join(); }
    }
    return "ok";
  }
}
