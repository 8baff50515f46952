import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.*;
import dev.troupe.tidewire.gateway.*;
import java.net.InetSocketAddress;
import java.nio.file.*;

/** What `tidewire serve` does, by the public API. Each line "USER ROOM" on stdin is imported with Chat.enroll. */
public class Importer {
  public static void main(String[] a) throws Exception {
    int i = Integer.parseInt(a[0]);
    var server = Server.start(Node.fromFile(Path.of("c/n" + i + "/troupe.properties")), Tokens.fromFile(Path.of("tidewire.secret")),
        new InetSocketAddress("127.0.0.1", 8080 + i), Limits.DEFAULT, node -> new Chat(node, Server.RESTARTS, Chat.KEEP_POSTS, Hooks.none()));
    new ServerApi(server.chat(), Path.of("tidewire.api-key"), new InetSocketAddress("127.0.0.1", 8180 + i));
    for (String line; (line = IO.readln()) != null; ) {
      server.chat().enroll(line.split(" ")[0], line.split(" ")[1]).join();
      Files.writeString(Path.of("imported " + line), "yes");
    }
  }
}
