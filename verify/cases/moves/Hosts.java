import dev.troupe.names.*;
import dev.troupe.process.*;
import java.util.*;

/** A kind that only the nodes in -Dhosts declare. */
public class Hosts extends App {
  sealed interface Msg {}
  record Where(Pid<String> reply) implements Msg {}
  static KeepAlive<Msg> plain;

  static void declare() {
    if (System.getProperty("hosts").contains(name)) plain = node.keepAlive("plain", _ -> (_, m) -> ((Where) m).reply.send(name));
  }
  /** COUNT: how many run on n2, and on each node. */
  static Object places(String[] a) {
    var all = new TreeMap<String, Integer>();
    for (int i = 0; i < Integer.parseInt(a[0]); i++) all.merge(plain.get("" + i).<String>call(Where::new, ms(9000)), 1, Integer::sum);
    return "ok " + all.getOrDefault("n2", 0) + " " + all;
  }
}
