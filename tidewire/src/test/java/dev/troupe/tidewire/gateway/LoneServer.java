package dev.troupe.tidewire.gateway;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Unfinalized;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** One server in this JVM, which is a whole cluster. */
record LoneServer(Server server, Tokens tokens) implements AutoCloseable {
  static LoneServer start(Path folder, Hooks hooks) throws IOException {
    return start(tokensIn(folder), hooks);
  }

  static LoneServer startUnfinalized(Path folder, Hooks hooks) throws IOException {
    return start(tokensIn(folder), hooks, Unfinalized::of);
  }

  static LoneServer start(Tokens tokens, Hooks hooks) {
    return start(tokens, hooks, UnaryOperator.identity());
  }

  private static Tokens tokensIn(Path folder) throws IOException {
    return Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
  }

  private static LoneServer start(Tokens tokens, Hooks hooks, UnaryOperator<Node> disguise) {
    Server server =
        Server.start(
            Node.builder().unsafeSingleCopy(),
            tokens,
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT.withFramesPerSecond(100_000),
            node -> new Chat(disguise.apply(node), Server.RESTARTS, hooks));
    server.node().awaitReady(Talker.PATIENCE);
    return new LoneServer(server, tokens);
  }

  URI uri() {
    return server.gateway().uri();
  }

  Talker signIn(String user, String... rooms) {
    return Talker.signIn(uri(), tokens, user, rooms);
  }

  @Override
  public void close() {
    server.close();
  }
}
