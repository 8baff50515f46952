package dev.troupe.process.runtime;

import dev.troupe.process.LocalName;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.Destination;
import dev.troupe.process.spi.Labelled;
import dev.troupe.process.spi.MessagingEngine;
import dev.troupe.process.spi.Watch;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The names of one node. A name without a holder takes no memory. */
final class LocalNames {
  private final EngineCore engine;
  private final Map<String, Hold> holds = new ConcurrentHashMap<>();

  LocalNames(EngineCore engine) {
    this.engine = engine;
  }

  <M> LocalName<M> name(String text, Class<M> type) {
    return new Name<>(text, type);
  }

  private final class Hold implements Attachment, Labelled {
    final String text;
    final Class<?> type;
    final Process<?> holder;

    Hold(String text, Class<?> type, Process<?> holder) {
      this.text = text;
      this.type = type;
      this.holder = holder;
    }

    @Override
    public String label() {
      return text;
    }

    @Override
    public void release(Pid<?> pid, Reason reason) {
      holds.remove(text, this);
    }
  }

  final class Name<M> extends Destination<M> implements LocalName<M> {
    private final String text;
    private final Class<M> type;

    private Name(String text, Class<M> type) {
      this.text = text;
      this.type = type;
    }

    @Override
    public boolean register(Pid<? super M> pid) {
      Process<?> process = engine.process(pid);
      return process != null && Turn.ofCaller().attempt(() -> claim(process));
    }

    @Override
    public void unregister() {
      Turn.ofCaller()
          .act(
              () -> {
                Hold hold = holds.remove(text);
                if (hold != null) {
                  hold.holder.detach(hold);
                }
              });
    }

    @Override
    public Optional<Pid<M>> whereIs() {
      return Optional.ofNullable(holder());
    }

    @Override
    public MessagingEngine engine() {
      return engine;
    }

    @Override
    public Destination<M> bind() {
      Process<M> holder = holder();
      return holder != null ? holder : PseudoPid.dead(engine, 0);
    }

    @Override
    public void deliver(M message, int bytes) {
      Process<M> holder = holder();
      if (holder == null) {
        throw new IllegalStateException("Nobody holds the " + this);
      }
      holder.deliver(message, bytes);
    }

    @Override
    public void watch(Watch watch) {
      throw new UnsupportedOperationException("Watch what bind() returns");
    }

    @Override
    public void unwatch(Watch watch) {}

    @Override
    public void pace() {
      if (engine.budget.isFull()) {
        bind().pace();
      }
    }

    @Override
    public boolean holdsCallerBack() {
      return bind().holdsCallerBack();
    }

    @Override
    public boolean isCongested() {
      return bind().isCongested();
    }

    @Override
    public boolean admit(int bytes) {
      return bind().admit(bytes);
    }

    @Override
    public String toString() {
      return "local name '" + text + "'";
    }

    boolean claim(Process<?> process) {
      var hold = new Hold(text, type, process);
      if (holds.merge(text, hold, (old, _) -> old.holder.isAlive() ? old : hold) != hold) {
        return false;
      }
      if (!process.attach(hold)) {
        holds.remove(text, hold);
        return false;
      }
      return true;
    }

    @SuppressWarnings("unchecked") // The types are compared.
    private @Nullable Process<M> holder() {
      Hold hold = holds.get(text);
      if (hold == null || !hold.holder.isAlive()) {
        return null;
      }
      if (!hold.type.isAssignableFrom(type)) {
        throw new IllegalArgumentException(
            "The %s is held for %s, not for %s"
                .formatted(this, hold.type.getName(), type.getName()));
      }
      return (Process<M>) hold.holder;
    }
  }
}
