import dev.troupe.node.*;
import dev.troupe.state.*;
import dev.troupe.tidewire.chat.*;
import java.time.Duration;

/** Fills a new chat with memberships by Chat.preload, as the manual advises. */
public class Import {
  static Chat chat;
  static void start(NodeBuilder b) {
    Ops.node = b.messages(Chat.MESSAGES.toArray(Class<?>[]::new)).start();
    chat = new Chat(Ops.node, new dev.troupe.process.supervision.RestartLimit(100, Duration.ofSeconds(5)), Chat.KEEP_POSTS, Hooks.none());
  }
  static Object listed(String[] a) { chat.whenMembersAreListed().join(); return "ok"; }
  /** USER ROOM... */
  static Object user(String[] a) {
    var writes = java.util.Arrays.stream(a).skip(1).map(room -> chat.preload(a[0], room).outcome()).toList();
    return writes.stream().allMatch(it -> it.join() instanceof WriteOutcome.Acknowledged) ? "ok" : "again";
  }
}
