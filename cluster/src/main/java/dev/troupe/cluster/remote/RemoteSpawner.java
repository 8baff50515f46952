package dev.troupe.cluster.remote;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.RemotingEngine;
import dev.troupe.process.spi.UnstartedProcess;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's factories, and its side of a {@link SpawnMessage}. */
final class RemoteSpawner {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteSpawner.class);

  private final RemotingEngine engine;
  private final Map<String, Function<Bytes, Behavior<?>>> factories = new ConcurrentHashMap<>();

  RemoteSpawner(RemotingEngine engine) {
    this.engine = engine;
  }

  void define(String name, Function<Bytes, Behavior<?>> factory) {
    if (factories.putIfAbsent(name, factory) != null) {
      throw new IllegalStateException("A factory named '" + name + "' is defined already");
    }
  }

  /** A factory is application code, so each request gets a process of its own. */
  void accept(Object message) {
    if (!(message instanceof SpawnMessage.Prepare request)) {
      LOG.debug("Ignored a {} that asks to start nothing", message.getClass());
      return;
    }
    try {
      engine.spawn(new Midwife(request));
    } catch (IllegalStateException closed) {
      LOG.debug("Refused to start a '{}'", request.factory(), closed);
    }
  }

  private final class Midwife implements Behavior<SpawnMessage.Begin> {
    private final SpawnMessage.Prepare request;
    private @Nullable UnstartedProcess<?> child;

    Midwife(SpawnMessage.Prepare request) {
      this.request = request;
    }

    @Override
    public void onStart(Context<SpawnMessage.Begin> self) {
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
      request.replyTo().send(new SpawnMessage.Prepared(child.pid(), self.pid()));
      self.idleTimeout(request.timeout());
    }

    @Override
    public void onMessage(Context<SpawnMessage.Begin> self, SpawnMessage.Begin begin) {
      if (child != null) {
        self.onComplete(
            child.begin(),
            _ -> self.stopAndReply(Reason.NORMAL, begin.replyTo(), new SpawnMessage.Started()),
            failure ->
                self.stopAndReply(
                    Reason.NORMAL,
                    begin.replyTo(),
                    new SpawnMessage.Failed(
                        ((CallFailedException) failure).reason(),
                        CallFailedException.isLoss(failure))));
      }
    }

    /** The caller has given up, died or been cut off. */
    @Override
    public void onIdle(Context<SpawnMessage.Begin> self) {
      if (child != null) {
        child.abandon();
      }
      self.stop(Reason.TIMEOUT);
    }

    private void refuse(Context<SpawnMessage.Begin> self, Reason reason, boolean loss) {
      request.replyTo().send(new SpawnMessage.Failed(reason, loss));
      self.stop();
    }
  }
}
