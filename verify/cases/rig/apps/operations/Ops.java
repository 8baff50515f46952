import dev.troupe.node.*;
import dev.troupe.state.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** A node. Each line on stdin, "ID Class.method ARGS", calls a static method and prints "ID RESULT". Shared state is here. */
public class Ops {
  record Item(long n, String text) {}
  static Node node;
  static Object ready(String[] a) { node.awaitReady(Duration.ofSeconds(Long.parseLong(a[0]))); return "ok"; }
  static Object add(String[] a) { node.state().set("set/" + a[0], Long.class).add(Long.valueOf(a[1])).join(); return "ok"; }
  static Object remove(String[] a) { node.state().set("set/" + a[0], Long.class).remove(Long.valueOf(a[1])).join(); return "ok"; }
  static Object set(String[] a) { return show(node.state().set("set/" + a[0], Long.class).readAgreed().join()); }
  static Object inc(String[] a) { node.state().counter("count/" + a[0]).increment().join(); return "ok"; }
  static Object count(String[] a) { return show(node.state().counter("count/" + a[0]).readAgreed().join()); }
  static Object put(String[] a) { node.state().map("map/" + a[0], String.class, Kind.register(Item.class)).at(a[1]).set(new Item(Long.parseLong(a[1]), "x")).join(); return "ok"; }
  static Object map(String[] a) {
    var r = node.state().map("map/" + a[0], String.class, Kind.register(Item.class)).readAgreed().join();
    return "[" + r.byAllHomes() + "," + r.value().values().stream().flatMap(Set::stream).map(Item::n).toList() + "]";
  }
  static Object homes(String[] a) { return node.state().homes("set/" + a[0]); }
  static Object leaving(String[] a) { return node.cluster().view().orElseThrow().leaving(); }
  static Object groups(String[] a) { var v = node.cluster().view().orElseThrow(); return v.number() + " " + v.logs() + " " + v.groups().subList(0, 3); }
  static Object sixes(String[] a) { return node.cluster().view().orElseThrow().groups().stream().filter(g -> g.seats().size() == 6).count(); }
  static String show(Agreed<?> r) { return "[" + r.byAllHomes() + "," + r.value() + "]"; }
  public static void main(String[] args) throws Exception {
    NodeBuilder b = Node.fromFile(Path.of(args[0])).messages(Item.class);
    if (args.length > 1) Class.forName(args[1]).getDeclaredMethod("start", NodeBuilder.class).invoke(null, b); else node = b.start();
    node.whenStopped().thenRun(() -> Thread.ofPlatform().start(() -> System.exit(0)));
    for (String line; (line = IO.readln()) != null; ) {
      String[] w = line.split(" "), m = w[1].split("\\.");
      Thread.ofPlatform().daemon().start(() -> {
        Object r;
        try { r = Class.forName(m[0]).getDeclaredMethod(m[1], String[].class).invoke(null, (Object) Arrays.copyOfRange(w, 2, w.length)); }
        catch (Throwable t) { r = "ERROR " + (t.getCause() == null ? t : t.getCause()); }
        System.out.println(w[0] + " " + String.valueOf(r).replace('\n', ' '));
      });
    }
    Runtime.getRuntime().halt(0);
  }
}
