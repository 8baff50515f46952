package dev.troupe.names.keeping;

import dev.troupe.names.lock.Hold;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.resource.Release;
import dev.troupe.names.resource.Resource;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Ties a {@link Resource} to one hold on a name. An {@link Activation} lasts only until its process
 * has ended for good. If the resource still needs the name then, this passes with the hold to a new
 * activation, which is dormant; so whatever was still under way for the old one finds it gone.
 *
 * <p>Invariant: the resource is made before any process runs under the hold, and is told of the
 * release once, after the last process and before the replicas.
 */
final class ResourceHold implements Ownership {
  private final EntityHost entityHost;
  private final String name;
  private final Hold hold;

  /** The resources of a lost node become ready by the thousand, and must not hold up look-ups. */
  private volatile boolean isLive;

  private KeptName activation;

  /** Null only while the factory runs. */
  private volatile @Nullable Resource resource;

  private volatile boolean ready;
  private volatile @Nullable Release released;

  ResourceHold(KeptName activation) {
    this.activation = activation;
    entityHost = activation.entityHost;
    name = activation.name();
    hold = activation.hold();
    isLive = activation.isAwaited();
  }

  /** Makes the resource, and tells whether it is ready. If not, the activation hears when it is. */
  boolean open(Resource.Factory<?> factory, @Nullable NodeId previous) {
    resource = factory.onHeld(this, previous);
    return ready;
  }

  /** See {@link Resource#wake}. */
  boolean wake() {
    isLive |= activation.isAwaited();
    return resource().wake();
  }

  Resource resource() {
    return Objects.requireNonNull(resource);
  }

  /** Whether the name stays here although no process runs under it. */
  boolean keepsName() {
    return !entityHost.isClosing() && resource().needsName();
  }

  /** With every seat's signature, the next owner learns of this hold even if the group changes. */
  boolean mayMove() {
    return resource().mayMove() && entityHost.holder.isGrantedByAllInReach(hold);
  }

  void passTo(KeptName next) {
    entityHost.directory.replace(activation, next);
    activation = next;
  }

  void release(Release why) {
    if (released == null) {
      released = why;
      resource().onReleased(why);
    }
  }

  @Override
  public String id() {
    return Keys.id(name);
  }

  @Override
  public boolean isValid() {
    return entityHost.holder.isValid(hold) && released == null;
  }

  @Override
  public boolean isLost() {
    return !entityHost.holder.isValid(hold) || released instanceof Release.Lost;
  }

  @Override
  public void onReady() {
    ready = true;
    if (resource != null) {
      entityHost.rpc.soon(isLive, () -> activation.onResourceReady());
    }
  }

  @Override
  public void giveUp() {
    entityHost.rpc.soon(
        () -> {
          if (released == null) {
            activation.onLost();
          }
        });
  }

  @Override
  public void beginWrite() {
    entityHost.writes.onMade(name);
  }

  @Override
  public void endWrite() {
    entityHost.writes.onEnded(name);
  }

  @Override
  public void onUnused() {
    entityHost.rpc.soon(() -> activation.leaveIfUnused());
  }
}
