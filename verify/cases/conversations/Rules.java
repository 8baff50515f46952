import dev.troupe.tidewire.chat.*;
import java.util.concurrent.*;

/** The text "slow" passes after 25 s, of the 30 that a hook has. */
public final class Rules implements Hooks {
  @Override
  public CompletableFuture<Ruling> checkPost(String room, Post post) {
    return post.text().equals("slow")
        ? new CompletableFuture<Ruling>().completeOnTimeout(Ruling.ALLOWED, 25, TimeUnit.SECONDS)
        : CompletableFuture.completedFuture(Ruling.ALLOWED);
  }
}
