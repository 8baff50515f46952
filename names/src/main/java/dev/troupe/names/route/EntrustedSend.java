package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Porter;
import dev.troupe.process.spi.SenderOutbox;
import dev.troupe.process.spi.UntypedRecipients;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message by name that has gone to the node which probably has its holder. That needs no search,
 * and leaves no binding to watch and recall. If that node returns it, it is an ordinary buffered
 * send.
 *
 * <p>Invariant: until it is answered it stays first in its sender's outbox, and no later send to
 * the name looks for a holder. So nothing overtakes it, although it may have to be sent again.
 */
final class EntrustedSend extends SendByName implements Porter.Outcome {
  /** A heavier one would not be entrusted, and be encoded in vain. */
  private static final int MOST_BYTES = 4000;

  /** Stands for a name in one send that is to be entrusted if it can be. */
  static final class Way<M> extends SingleUse<M> {
    private final NodeId node;

    Way(Route<M> route, NodeId node) {
      super(route);
      this.node = node;
    }

    @Override
    public NodeId likelyNode() {
      return node;
    }

    /** The caller is a process, and has nothing in an outbox. */
    @Override
    public void deliver(M message, int bytes) {
      if (bytes > MOST_BYTES) {
        route().deliver(message, bytes);
      } else {
        UntypedRecipients.admit(message, route());
        new EntrustedSend(route(), message, bytes).sendTo(node, message, bytes);
      }
    }

    @Override
    public void deliverBehind(SenderOutbox outbox, M message, int bytes) {
      route().deliverBehind(outbox, message, bytes);
    }
  }

  // The outbox's lock guards these.
  private boolean isUnderWay = true;
  private @Nullable List<BufferedSend> followers;

  private EntrustedSend(Route<?> route, Object message, int bytes) {
    super(route.engine().outboxOfCaller(), new Mail.Plain(route), message, bytes);
  }

  private void sendTo(NodeId node, Object message, int weight) {
    add();
    extendTrailTo(node);
    try {
      if (isWaiting()
          && !route
              .routes
              .router
              .resolver
              .anyPidOn(node)
              .entrust(route.name(), message, weight, this)) {
        onReturned();
      }
    } catch (RuntimeException unfit) {
      cancel();
      throw unfit;
    }
  }

  /** Returns false if the follower need not wait. Hold the outbox's lock. */
  boolean holdsUp(BufferedSend follower) {
    if (isUnderWay) {
      followers = followers != null ? followers : new ArrayList<>(1);
      followers.add(follower);
    }
    return isUnderWay;
  }

  @Override
  public void onTaken() {
    conclude(this::cancel);
  }

  @Override
  public void onReturned() {
    conclude(() -> search(this));
  }

  @Override
  public void onUnknown() {
    conclude(() -> drop(Reason.NO_CONNECTION));
  }

  /** One that may have arrived is signalled as any loss is, but is not called undelivered. */
  @Override
  protected void onDropped(Reason reason) {
    if (!isUnderWay) {
      super.onDropped(reason);
    } else if (reason != Reason.KILLED) {
      fireMonitors(Reason.NO_CONNECTION);
      outbox().signalLoss(route.name());
    }
  }

  private void conclude(Runnable outcome) {
    outbox()
        .update(
            () -> {
              outcome.run();
              isUnderWay = false;
              if (followers != null) {
                followers.forEach(this::search);
                followers = null;
              }
            });
  }

  private void search(BufferedSend send) {
    isUnderWay = false;
    try {
      if (send.isWaiting()) {
        send.route.routes.dispatch(send.route.id(), send);
      }
    } catch (NameUnavailableException full) {
      send.fail(full.reason());
    }
  }
}
