package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** L2616. A replay waits for a client that reads nothing. */
@SuppressWarnings("NullAway") // An outbox uses only the limits and the count of its service.
class StalledReplayTest {
  private static final int FRAMES = 2_000;
  private static final int FRAME_BYTES = 10_000;

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Socket client = new Socket();
  private Outbox outbox;
  private Thread replay;

  @BeforeEach
  void beginTheReplay() throws IOException {
    var accepted = new CompletableFuture<DirectChannel>();
    var bootstrap =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(DirectChannel.Listener::new)
            .childOption(ChannelOption.SO_SNDBUF, 32 << 10)
            .childHandler(
                new ChannelInitializer<DirectChannel>() {
                  @Override
                  protected void initChannel(DirectChannel channel) {
                    accepted.complete(channel);
                  }
                });
    client.connect(
        Listener.bind(bootstrap, new InetSocketAddress("127.0.0.1", 0)).channel().localAddress());
    var service = new Service(null, null, null, Limits.DEFAULT, null, null, new AtomicLong());
    outbox = new Outbox(accepted.join(), service);
    replay = Thread.ofPlatform().daemon().start(this::replay);
    await().atMost(PATIENCE).until(() -> replay.getState() == Thread.State.TIMED_WAITING);
  }

  private void replay() {
    for (int frame = 0; frame < FRAMES; frame++) {
      outbox.awaitCapacity();
      outbox.send(new byte[FRAME_BYTES]);
    }
  }

  @AfterEach
  void stop() throws IOException {
    outbox.hangUp();
    client.close();
    loop.shutdownGracefully().syncUninterruptibly();
  }

  @Test
  void itLooksAboutOnceASecond() throws InterruptedException {
    long began = System.nanoTime();
    long before = waits();

    assertThat(replay.join(Duration.ofSeconds(2))).isFalse();

    assertThat(waits() - before)
        .isLessThan(10 + Duration.ofNanos(System.nanoTime() - began).toSeconds());
  }

  /** By its looks alone, that would take minutes. */
  @Test
  void itIsWokenWheneverTheClientHasMadeRoom() {
    var read =
        CompletableFuture.runAsync(
            () -> {
              try {
                client.getInputStream().skipNBytes((long) FRAMES * FRAME_BYTES);
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });

    assertThat(read).succeedsWithin(PATIENCE);
  }

  private long waits() {
    return ManagementFactory.getThreadMXBean().getThreadInfo(replay.threadId()).getWaitedCount();
  }
}
