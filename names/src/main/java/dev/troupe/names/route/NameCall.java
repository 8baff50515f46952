package dev.troupe.names.route;

import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.SenderOutbox;
import dev.troupe.process.spi.Watch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call by name. Its watch travels with its request, so that both meet the same process. */
final class NameCall<M> extends SingleUse<M> implements Mail {
  private @Nullable Watch watch;
  private volatile @Nullable AnyPid<Object> holder;
  private volatile boolean cancelled;

  NameCall(Route<M> route) {
    super(route);
  }

  @Override
  public void watch(Watch watch) {
    this.watch = watch;
  }

  @Override
  public void unwatch(Watch watch) {
    cancelled = true;
    AnyPid<Object> met = holder;
    if (met != null) {
      met.unwatch(watch);
    }
  }

  @Override
  public void deliver(M request, int bytes) {
    route().post(this, null, request, bytes);
  }

  @Override
  public void deliverBehind(SenderOutbox outbox, M request, int bytes) {
    route().post(this, outbox, request, bytes);
  }

  @Override
  public void deliver(AnyPid<Object> holder, long sender, Object request, int bytes) {
    Watch watch = Objects.requireNonNull(this.watch);
    this.holder = holder;
    holder.watch(watch);
    if (cancelled) {
      holder.unwatch(watch);
    }
    holder.deliverFrom(sender, request, bytes);
  }

  @Override
  public boolean fail(Reason reason) {
    Objects.requireNonNull(watch).fire(engine().nobody(), reason);
    return true;
  }
}
