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
 * Ties a {@link Resource} to one hold on a name. A {@link Ward} lasts only until its process has
 * ended for good. If the resource still needs the name then, this passes with the hold to a new
 * ward, which is dormant; so whatever was still under way for the old one finds it gone.
 *
 * <p>Invariant: the resource is made before any process runs under the hold, and is told of the
 * release once, after the last process and before the replicas.
 */
final class ResourceHold implements Ownership {
  private final Keeper keeper;
  private final String name;
  private final Hold hold;

  /** The resources of a lost node become ready by the thousand, and must not hold up look-ups. */
  private final boolean isLive;

  private KeptName ward;

  /** Null only while the factory runs. */
  private volatile @Nullable Resource resource;

  private volatile boolean ready;
  private volatile @Nullable Release released;

  ResourceHold(KeptName ward) {
    this.ward = ward;
    keeper = ward.keeper;
    name = ward.name();
    hold = ward.hold();
    isLive = ward.isAwaited();
  }

  /** Makes the resource, and tells whether it is ready. If not, the ward hears when it is. */
  boolean open(Resource.Factory<?> factory, @Nullable NodeId previous) {
    resource = factory.onHeld(this, previous);
    return ready;
  }

  Resource resource() {
    return Objects.requireNonNull(resource);
  }

  /** Whether the name stays here although no process runs under it. */
  boolean keepsName() {
    return !keeper.isClosing() && resource().needsName();
  }

  /** With every seat's signature, the heir learns of this hold even if the group changes. */
  boolean mayMove() {
    return resource().mayMove() && keeper.holder.isGrantedByAllInReach(hold);
  }

  void passTo(KeptName next) {
    keeper.directory.replace(ward, next);
    ward = next;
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
    return keeper.holder.isValid(hold) && released == null;
  }

  @Override
  public boolean isLost() {
    return !keeper.holder.isValid(hold) || released instanceof Release.Lost;
  }

  @Override
  public void onReady() {
    ready = true;
    if (resource != null) {
      keeper.site.soon(isLive, () -> ward.onResourceReady());
    }
  }

  @Override
  public void giveUp() {
    keeper.site.soon(
        () -> {
          if (released == null) {
            ward.onLost();
          }
        });
  }

  @Override
  public void beginWrite() {
    keeper.writes.onMade(name);
  }

  @Override
  public void endWrite() {
    keeper.writes.onEnded(name);
  }

  @Override
  public void onUnused() {
    keeper.site.soon(() -> ward.leaveIfUnused());
  }
}
