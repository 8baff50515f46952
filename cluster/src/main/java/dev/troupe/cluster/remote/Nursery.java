package dev.troupe.cluster.remote;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.Unborn;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's factories, and its side of a {@link Birth}. */
final class Nursery {
  private static final Logger LOG = LoggerFactory.getLogger(Nursery.class);

  private final Engine engine;
  private final Map<String, Function<Bytes, Behavior<?>>> factories = new ConcurrentHashMap<>();

  Nursery(Engine engine) {
    this.engine = engine;
  }

  void define(String name, Function<Bytes, Behavior<?>> factory) {
    if (factories.putIfAbsent(name, factory) != null) {
      throw new IllegalStateException("A factory named '" + name + "' is defined already");
    }
  }

  /** A factory is application code, so each request gets a process of its own. */
  void accept(Object message) {
    if (!(message instanceof Birth.Prepare request)) {
      LOG.debug("Ignored a {} that asks to start nothing", message.getClass());
      return;
    }
    try {
      engine.spawn(new Midwife(request));
    } catch (IllegalStateException closed) {
      LOG.debug("Refused to start a '{}'", request.factory(), closed);
    }
  }

  private final class Midwife implements Behavior<Birth.Begin> {
    private final Birth.Prepare request;
    private @Nullable Unborn<?> child;

    Midwife(Birth.Prepare request) {
      this.request = request;
    }

    @Override
    public void onStart(Context<Birth.Begin> self) {
      Function<Bytes, Behavior<?>> factory = factories.get(request.factory());
      if (factory == null) {
        String problem = "%s has no factory named '%s'; define it there";
        refuse(
            self,
            new Reason.Failed(problem.formatted(engine.id().name(), request.factory())),
            false);
        return;
      }
      try {
        child =
            engine.prepare(factory.apply(request.argument()), request.mailbox(), request.parent());
      } catch (RuntimeException | Error thrown) {
        refuse(self, Reason.Crashed.by(thrown), CallFailedException.isLoss(thrown));
        throw thrown;
      }
      request.replyTo().send(new Birth.Prepared(child.pid(), self.pid()));
      self.idleTimeout(request.timeout());
    }

    @Override
    public void onMessage(Context<Birth.Begin> self, Birth.Begin begin) {
      if (child != null) {
        self.onComplete(
            child.begin(),
            _ -> self.stopAndReply(Reason.NORMAL, begin.replyTo(), new Birth.Started()),
            failure ->
                self.stopAndReply(
                    Reason.NORMAL,
                    begin.replyTo(),
                    new Birth.Failed(
                        ((CallFailedException) failure).reason(),
                        CallFailedException.isLoss(failure))));
      }
    }

    /** The caller has given up, died or been cut off. */
    @Override
    public void onIdle(Context<Birth.Begin> self) {
      if (child != null) {
        child.abandon();
      }
      self.stop(Reason.TIMEOUT);
    }

    private void refuse(Context<Birth.Begin> self, Reason reason, boolean loss) {
      request.replyTo().send(new Birth.Failed(reason, loss));
      self.stop();
    }
  }
}
