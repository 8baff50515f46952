import dev.troupe.log.*;
import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.topics.*;
import java.nio.file.Path;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/** A node. Each line on stdin, "ID Class.method ARGS", calls a static method and prints "ID RESULT". */
public class App {
  static Node node;
  static String name;
  static void event(String text) { System.out.println("E " + text); }
  static void sleep(long ms) { try { Thread.sleep(ms); } catch (InterruptedException e) { throw new RuntimeException(e); } }
  static Duration ms(Object n) { return Duration.ofMillis(Long.parseLong(n.toString())); }
  static Object ready(String[] a) { node.awaitReady(Duration.ofSeconds(90)); return "ok"; }
  static Object leave(String[] a) { node.leave(); return "ok"; }
  static Object drain(String[] a) { node.drain(); return "ok"; }
  static String show(Receipt r) {
    return r instanceof Receipt.Accepted it ? "ok " + it.position() + " " + it.repeat() : r.toString();
  }
  static String show(Event<?> e) {
    return e.topic() + " " + switch (e) {
      case Event.Published<?> it -> "P " + it.position() + " " + it.message();
      case Event.Live<?> it -> "L " + it.position();
      case Event.Suspended<?> it -> "S";
      case Event.Gap<?> it -> "G " + it.position() + " " + it.cause();
    };
  }
  public static void main(String[] args) throws Exception {
    name = Path.of(args[0]).getParent().getFileName().toString();
    Class<?> app = Class.forName(args[1]);
    node = Node.fromFile(Path.of(args[0])).messages(Class.forName(args[1] + "$Msg")).messages(Ledger.Msg.class).messages(Flow.Msg.class).start();
    app.getDeclaredMethod("declare").invoke(null);
    for (String line; (line = IO.readln()) != null; ) {
      String[] w = line.split(" "), m = w[1].split("\\.");
      Thread.startVirtualThread(() -> {
        Object r;
        try {
          r = (m.length == 1 ? (app == Flow.class || app == Wire.class ? Ledger.class : app) : Class.forName(m[0])).getDeclaredMethod(m[m.length - 1], String[].class)
              .invoke(null, (Object) Arrays.copyOfRange(w, 2, w.length));
        } catch (Throwable t) { r = "ERROR " + (t.getCause() == null ? t : t.getCause()); }
        System.out.println(w[0] + " " + String.valueOf(r).replace('\n', ' '));
      });
    }
    Runtime.getRuntime().halt(0);
  }
}
