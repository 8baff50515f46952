import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import java.util.concurrent.CompletableFuture;

public final class Rules implements Hooks {
  @Override
  public CompletableFuture<Ruling> checkPost(String room, Post post) {
    return CompletableFuture.completedFuture(
        post.text().contains("://") ? Ruling.refused("No links, please") : Ruling.ALLOWED);
  }
}
