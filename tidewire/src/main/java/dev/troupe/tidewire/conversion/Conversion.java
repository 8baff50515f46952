package dev.troupe.tidewire.conversion;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.SharedRegister;
import dev.troupe.tidewire.conversion.Progress.Stage;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.membership.Reachability;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each node watches the conversion until it is done, and the first by name does it, while all are
 * in reach. A cluster without earlier memberships waits for nothing. Thread-safe.
 */
public final class Conversion {
  /** The key of its {@link Progress}. */
  static final String PROGRESS = "conversion-of-memberships";

  private static final Logger LOG = LoggerFactory.getLogger(Conversion.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final Duration BETWEEN_IDLE_LOOKS = Duration.ofMillis(250);
  private static final long LONGEST_WAIT = Duration.ofSeconds(3).toNanos();

  private final Node node;
  private final EarlierStore earlier;
  private final SharedRegister<Progress> progress;

  /** Until it completes normally, it is failed and replaced now and then. */
  private volatile CompletableFuture<Void> converted = new CompletableFuture<>();

  private volatile boolean isPending;
  private volatile boolean hasLostStays;
  private volatile @Nullable String lastFailure;

  /** Does nothing until {@link #start}. */
  public Conversion(Node node) {
    this.node = node;
    earlier = new EarlierStore(node);
    progress = node.state().register(PROGRESS, Progress.class);
  }

  /** Only users that {@code isName} accepts are converted. */
  public void start(Memberships memberships, Predicate<String> isName) {
    node.reportWaitingFor(this::obstacle);
    node.spawn(new Watcher(new Pages(node.state(), earlier, memberships, isName)));
  }

  /**
   * Completes once a user without a record surely has no rooms. Until then it fails within seconds.
   */
  public CompletableFuture<Void> whenUsable() {
    return converted;
  }

  /**
   * Completes with whether this cluster has begun empty under its present name, so that clerks have
   * written all its memberships. It fails until that is known, and the conversion has ended.
   */
  public CompletableFuture<Boolean> isClusterNew() {
    return progress
        .read()
        .thenApply(
            all -> {
              if (all.stream().noneMatch(it -> it.stage() == Stage.DONE)) {
                throw new IllegalStateException("The conversion has not ended");
              }
              return all.equals(Set.of(Progress.ofANewCluster(node.clusterName())));
            });
  }

  /** Whether this node has found memberships that are yet to be converted. */
  public boolean isPending() {
    return isPending;
  }

  /**
   * Whether any user may have had stays of which nothing was kept, also one who had no record. It
   * is known by {@link #whenUsable}.
   */
  public boolean hasLostStays() {
    return hasLostStays;
  }

  Optional<String> obstacle() {
    if (converted.state() == Future.State.SUCCESS) {
      return Optional.empty();
    }
    if (!isPending) {
      return Optional.of("the chat's check for memberships of an earlier format");
    }
    List<String> absent = Reachability.absentFrom(node);
    String what = "the conversion of the chat's memberships";
    if (!absent.isEmpty()) {
      return Optional.of(
          "%s, which needs %s. Start them, or run 'bin/troupe down %s' if they are gone for good"
              .formatted(what, absent, String.join(" ", absent)));
    }
    return Optional.of(
        lastFailure instanceof String why ? what + ", which is tried again since " + why : what);
  }

  private final class Watcher implements Behavior<Boolean> {
    private final Pages pages;
    private long replacedAt = node.nanoTime();
    private @Nullable Stage announced;

    Watcher(Pages pages) {
      this.pages = pages;
    }

    @Override
    public void onStart(Context<Boolean> self) {
      self.pid().send(true);
    }

    @Override
    public void onMessage(Context<Boolean> self, Boolean look) {
      if (node.nanoTime() - replacedAt > LONGEST_WAIT && !converted.isDone()) {
        replacedAt = node.nanoTime();
        CompletableFuture<Void> overdue = converted;
        converted = new CompletableFuture<>();
        overdue.completeExceptionally(new TimeoutException("The memberships are being converted"));
      }
      then(
          self,
          progress
              .read()
              .thenApply(all -> all.stream().max(Progress.BY_STAGE))
              .thenCompose(this::noteLosses),
          stored -> {
            if (stored.isPresent()) {
              follow(self, stored.get());
            } else {
              lookForUsers(self);
            }
          });
    }

    private CompletableFuture<Optional<Progress>> noteLosses(Optional<Progress> stored) {
      return earlier
          .hasLostStays(stored.filter(it -> !it.isOfANewCluster()).isPresent())
          .thenApply(
              hasLost -> {
                hasLostStays = hasLost;
                return stored;
              });
    }

    private void lookForUsers(Context<Boolean> self) {
      boolean seesAll = Reachability.seesAllKeys(node);
      if (converted.isDone() && !(seesAll && Reachability.isFirst(node))) {
        self.sendAfter(BETWEEN_IDLE_LOOKS, true);
        return;
      }
      then(
          self,
          earlier.hasUsers(),
          hasUsers -> {
            if (hasUsers) {
              follow(self, Progress.NONE);
              return;
            }
            open();
            if (seesAll && Reachability.isFirst(node)) {
              store(self, completedFuture(Progress.ofANewCluster(node.clusterName())));
            } else {
              self.sendAfter(BETWEEN_IDLE_LOOKS, true);
            }
          });
    }

    private void follow(Context<Boolean> self, Progress at) {
      if (at.areAllConverted()) {
        open();
      } else if (!isPending && !converted.isDone()) {
        isPending = true;
        LOG.info("The chat takes no clients until its memberships are converted");
      }
      if (at.stage() == Stage.DONE) {
        self.stop();
      } else if (Reachability.isFirst(node) && Reachability.seesAllKeys(node)) {
        if (at.stage() != announced) {
          announced = at.stage();
          LOG.info("The conversion of memberships is at its stage {}", announced);
        }
        store(self, pages.doNext(at));
      } else {
        self.sendAfter(isPending ? BETWEEN_LOOKS : BETWEEN_IDLE_LOOKS, true);
      }
    }

    /** A listing may lack keys if a node has gone while it was made. */
    private void store(Context<Boolean> self, CompletableFuture<Progress> work) {
      then(
          self,
          work,
          next -> {
            lastFailure = null;
            if (Reachability.seesAllKeys(node)) {
              then(self, progress.set(next), _ -> self.pid().send(true));
            } else {
              self.pid().send(true);
            }
          });
    }

    private void open() {
      if (isPending) {
        LOG.info("The chat's memberships are converted");
      }
      converted.complete(null);
      isPending = false;
    }

    private <T> void then(
        Context<Boolean> self, CompletableFuture<T> step, Context.Callback<T> next) {
      self.onComplete(
          step,
          next,
          failure -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
            lastFailure = Objects.requireNonNullElse(cause, failure).getMessage();
            self.sendAfter(converted.isDone() ? BETWEEN_IDLE_LOOKS : BETWEEN_LOOKS, true);
          });
    }
  }
}
