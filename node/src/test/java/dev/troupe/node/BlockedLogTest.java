package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder.Plan;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** D4: a node fails if one of its threads has stood still for 15 s, also if it is in the log. */
class BlockedLogTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  /** Like a console whose pipe is full. The nodes share this JVM, so it holds only n0's threads. */
  private static final class FullPipe extends UnsynchronizedAppenderBase<ILoggingEvent> {
    final CompletableFuture<Void> isRead = new CompletableFuture<>();

    @Override
    protected void append(ILoggingEvent event) {
      if (Thread.currentThread().getName().matches("troupe-.*n0.*")) {
        isRead.join();
      }
    }
  }

  @TempDir Path folder;

  @Test
  @KnownBug("D4")
  void aNodeWhoseLogBlocksEitherGoesOnOrFails() {
    List<Plan> plans = Plans.threeOnLoopback();
    var cluster = ClusterFolder.init(folder, plans);
    var failure = new CompletableFuture<NodeFailedException>();
    var nodes = new ArrayList<Node>();
    var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    var pipe = new FullPipe();
    try {
      for (Plan plan : plans) {
        NodeBuilder builder = Node.fromFile(cluster.configuration(plan.name()));
        nodes.add(builder.set("shards", "8").onFailure(failure::complete).start());
      }
      nodes.forEach(node -> node.awaitReady(PATIENCE));
      pipe.start();
      root.addAppender(pipe);

      nodes.get(2).close(); // The network's thread of n0 logs that.
      failure.completeOnTimeout(null, 35, TimeUnit.SECONDS);

      if (failure.join() == null) {
        assertThat(nodes.get(1).cluster().reachable())
            .as("n0 has not failed, and says of being ready: " + nodes.get(0).isReady())
            .isNotEmpty();
      }
    } finally {
      root.detachAppender(pipe);
      pipe.isRead.complete(null);
      nodes.forEach(Node::close);
    }
  }
}
