package dev.troupe.names.route;

import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Attachment;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.Outsiders;

/** Whoever makes a send. */
sealed interface Author {
  static Author current(Engine engine) {
    if (Engine.currentProcess() instanceof Pid<?> pid) {
      return pid.node().equals(engine.id()) ? new AProcess(pid) : new Anonymous();
    }
    return Outsiders.current() instanceof Thread thread ? new AThread(thread) : new Anonymous();
  }

  /** The number of the running process, or 0. */
  static long currentNumber() {
    return Engine.currentProcess() instanceof Pid<?> pid ? pid.number() : 0;
  }

  /** The number of its process, or 0 if it is none of this node's. */
  default long number() {
    return 0;
  }

  /** Returns false if it has died. */
  boolean attach(Engine engine, Attachment attachment);

  void detach(Engine engine, Attachment attachment);

  record AProcess(Pid<?> pid) implements Author {
    @Override
    public long number() {
      return pid.number();
    }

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

  /**
   * A callback on one of Troupe's own threads, or another node's process in the same JVM. Its next
   * send cannot be told from anybody else's, so each of its sends stands alone.
   */
  record Anonymous() implements Author {
    @Override
    public boolean attach(Engine engine, Attachment attachment) {
      return true;
    }

    @Override
    public void detach(Engine engine, Attachment attachment) {}
  }
}
