package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Undelivered;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Destination;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.Watch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A name as a recipient. Any number of these may stand for one name; they share its slot. */
public abstract class Route<M> extends Destination<M> {
  private final Routes routes;
  private final String id;

  /** Racy on purpose: a stale binding is closed, and a missing one is looked up. */
  private @Nullable Binding cached;

  protected Route(Routes routes, String id) {
    this.routes = routes;
    this.id = id;
  }

  /** The id of a kept process, or the text of a registered name. */
  public final String id() {
    return id;
  }

  /** How it is spelt between nodes. */
  protected final String name() {
    return routes.name(id);
  }

  @Override
  public final Engine engine() {
    return routes.router.engine;
  }

  @Override
  public final void deliver(M message, int bytes) {
    Binding binding = binding();
    if (binding != null && binding.enter()) {
      try {
        binding.holder.deliver(message, bytes);
      } finally {
        binding.leave();
      }
    } else {
      dispatch(new Message(message, bytes, null));
    }
  }

  /** See {@link dev.troupe.names.Named#sendTracked}. */
  public final CompletableFuture<Pid<M>> sendTracked(M message) {
    var receipt = new CompletableFuture<Pid<M>>();
    try {
      new Tracker(receipt).send(message);
    } catch (NameUnavailableException full) {
      receipt.completeExceptionally(full);
    }
    return receipt;
  }

  /** The holder, if it is known without asking. */
  protected final @Nullable Pid<M> cachedHolder() {
    Binding binding = binding();
    return binding == null ? null : typed(binding.holder);
  }

  /** Looks for the holder as a message would. One callback runs, and must be brief. */
  protected final void seekHolder(Consumer<Pid<M>> found, Consumer<Reason> failed) {
    dispatch(new Inquiry(holder -> found.accept(typed(holder)), failed));
  }

  @Override
  public final void pace() {
    Binding binding = binding();
    if (binding != null) {
      binding.holder.pace();
    } else if (routes.slot(id) instanceof Lobby lobby) {
      lobby.holdBack();
    }
  }

  @Override
  public final boolean isCongested() {
    Binding binding = binding();
    return binding != null
        ? binding.holder.isCongested()
        : routes.slot(id) instanceof Lobby lobby && lobby.isCongested();
  }

  @Override
  public final boolean admit(int bytes) {
    Binding binding = binding();
    return binding != null ? binding.holder.admit(bytes) : !isCongested();
  }

  @Override
  public final Destination<M> bind() {
    Binding binding = binding();
    return binding != null ? typed(binding.holder) : new Appointment<>(this, false);
  }

  @Override
  public final Destination<M> bindForCall() {
    Binding binding = binding();
    return binding != null && binding.holder == Engine.currentProcess()
        ? typed(binding.holder)
        : new Appointment<>(this, true);
  }

  @Override
  public final void watch(Watch watch) {
    throw new UnsupportedOperationException("Watch what bind() returns");
  }

  @Override
  public final void unwatch(Watch watch) {}

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof Route<?> that && routes == that.routes && id.equals(that.id);
  }

  @Override
  public final int hashCode() {
    return id.hashCode();
  }

  @Override
  public final String toString() {
    return routes.describe(id);
  }

  /** The name that a message for {@code target} goes by, if any. */
  static @Nullable Route<?> behind(Destination<?> target) {
    return switch (target) {
      case Route<?> route -> route;
      case Route<?>.Tracker tracker -> tracker.route();
      case Appointment<?> appointment -> appointment.route;
      default -> null;
    };
  }

  final void dispatch(Parcel parcel) {
    routes.dispatch(id, parcel);
  }

  private @Nullable Binding binding() {
    Binding binding = cached;
    if (binding == null || !binding.isOpen()) {
      binding = routes.slot(id) instanceof Binding bound && bound.isOpen() ? bound : null;
      cached = binding;
    }
    return binding;
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  private AnyPid<M> typed(AnyPid<?> holder) {
    return (AnyPid<M>) holder;
  }

  private final class Message implements Parcel {
    private final Object content;
    private final int bytes;
    private final @Nullable CompletableFuture<Pid<M>> receipt;

    Message(M content, int bytes, @Nullable CompletableFuture<Pid<M>> receipt) {
      this.content = content;
      this.bytes = bytes;
      this.receipt = receipt;
    }

    @Override
    public int bytes() {
      return bytes;
    }

    @Override
    public boolean isMessage() {
      return true;
    }

    @Override
    public void hand(AnyPid<Object> holder) {
      holder.deliver(content, bytes);
      CompletableFuture<Pid<M>> told = receipt;
      if (told != null) {
        engine().execute(() -> told.complete(typed(holder)));
      }
    }

    @Override
    public void fail(Reason reason) {
      if (receipt != null) {
        String problem = "A message for " + Route.this + " was not sent: " + reason;
        CompletableFuture<Pid<M>> told = receipt;
        engine()
            .execute(
                () -> told.completeExceptionally(new NameUnavailableException(problem, reason)));
      }
    }

    @Override
    public @Nullable Undelivered notice(Reason reason) {
      return receipt == null ? new Undelivered(Route.this, content, reason) : null;
    }
  }

  /** Takes one tracked message through the checks that every send gets. */
  private final class Tracker extends Destination<M> {
    private final CompletableFuture<Pid<M>> receipt;

    Tracker(CompletableFuture<Pid<M>> receipt) {
      this.receipt = receipt;
    }

    Route<M> route() {
      return Route.this;
    }

    @Override
    public Engine engine() {
      return Route.this.engine();
    }

    @Override
    public void deliver(M message, int bytes) {
      dispatch(new Message(message, bytes, receipt));
    }

    @Override
    public void pace() {
      Route.this.pace();
    }

    @Override
    public void watch(Watch watch) {
      Route.this.watch(watch);
    }

    @Override
    public void unwatch(Watch watch) {}
  }
}
