import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.state.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;

/** Version 2 widens a field of the metadata, adds one, and removes one. */
public class Present implements App.Model {
  [T[@RemovedFields("old")]T] record Meta(String name, [U[int]U][T[long]T] n, [U[String old]U][T[List<String> more]T]) {}
  final Map<String, Pid<Object>> own = new HashMap<>();
  final Map<Pid<?>, Meta> heard = new ConcurrentHashMap<>();
  volatile String wrong = "";
  Presence<Meta> presence;
  public Object initial() { return ""; }
  public Object edit(String name, Object value) { return name; }
  public Object key(String name) { return name; }
  public Class<?>[] types() { return new Class<?>[] {Meta.class}; }
  public void declare(Node node) {
    presence = node.state().presence("p", Meta.class);
    presence.subscribe(change -> {
      change.left().forEach((pid, meta) -> { if (!meta.equals(heard.remove(pid))) wrong += " left:" + meta; });
      change.joined().forEach((pid, meta) -> { if (heard.put(pid, meta) != null) wrong += " joined:" + meta; });
    }).ended().whenComplete((_, why) -> wrong += " ended:" + why);
  }
  static String brief(Map<Pid<?>, Meta> all) { return String.join(",", all.values().stream().map(it -> it.name() + "=" + it.n()).sorted().toList()); }
  public Object order(Node node, String[] w) {
    switch (w[0]) {
      case "track" -> presence.track(own.computeIfAbsent(w[1], _ -> node.spawn((self, _) -> self.stop())), new Meta(w[1], Integer.parseInt(w[2]), [U["x"]U][T[List.of("y")]T])).join();
      case "end" -> own.remove(w[1]).send("stop");
      case "see" -> { return brief(heard) + wrong + " " + brief(presence.readAgreed().join().value()); }
    }
    return "ok";
  }
}
