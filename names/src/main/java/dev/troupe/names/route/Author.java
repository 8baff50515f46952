package dev.troupe.names.route;

import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Attachment;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.Outsiders;
import org.jspecify.annotations.Nullable;

/** Whoever makes a send, and is promised that its sends keep their order. */
sealed interface Author {
  /** Null for another node's process, and for a callback on one of Troupe's own threads. */
  static @Nullable Author current(Engine engine) {
    if (Engine.currentProcess() instanceof Pid<?> pid) {
      return pid.node().equals(engine.id()) ? new AProcess(pid) : null;
    }
    return Outsiders.current() instanceof Thread thread ? new AThread(thread) : null;
  }

  /** Returns false if it has died. */
  boolean attach(Engine engine, Attachment attachment);

  void detach(Engine engine, Attachment attachment);

  record AProcess(Pid<?> pid) implements Author {
    @Override
    public boolean attach(Engine engine, Attachment attachment) {
      return engine.attach(pid, attachment);
    }

    @Override
    public void detach(Engine engine, Attachment attachment) {
      engine.detach(pid, attachment);
    }
  }

  record AThread(Thread thread) implements Author {
    @Override
    public boolean attach(Engine engine, Attachment attachment) {
      engine.outsiders().attach(thread, attachment);
      return true;
    }

    @Override
    public void detach(Engine engine, Attachment attachment) {
      engine.outsiders().detach(thread, attachment);
    }
  }
}
