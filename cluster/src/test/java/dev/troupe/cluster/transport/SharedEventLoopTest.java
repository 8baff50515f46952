package dev.troupe.cluster.transport;

import static dev.troupe.cluster.transport.SocketNodes.until;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Scheduler;
import dev.troupe.process.schedule.SharedLoop;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskThread;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedEventLoopTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @ChannelHandler.Sharable
  private static final class Echo extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      context.writeAndFlush(bytes);
    }
  }

  private final Scheduler workers = new Scheduler("test", 1);
  private final IoEventLoopGroup loops = SharedEventLoop.newGroup("loop", 2, workers);
  private final EventLoop loop = loops.next();
  private final EventLoop other = loops.next();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  @BeforeEach
  void awaitTheLoan() {
    assumeTrue(SharedLoop.isSupported() && Files.isReadable(Path.of("/proc/self/syscall")));
    until(() -> isServedByAWorker(loop) && isServedByAWorker(other));
  }

  @AfterEach
  void stop() {
    end.complete(true);
    assertThat(loops.shutdownGracefully(0, 0, MILLISECONDS)).succeedsWithin(PATIENCE);
    workers.close();
    assertThat(workers.failure()).isNull();
  }

  @Test
  void oneThreadServesTheLoopAndRunsWhatThatSetsOff() {
    until(
        () -> {
          var isSame = new CompletableFuture<Boolean>();
          loop.execute(
              () -> {
                Thread serving = Thread.currentThread();
                workers.submit(_ -> isSame.complete(Thread.currentThread() == serving));
              });
          return isSame.get();
        });
  }

  @Test
  void aWorkerThatServesIsNeverHeldBackAndKeepsItsCarrier() {
    var carriers = new CompletableFuture<Set<Path>>();
    until(() -> loop.submit(() -> napIfOnAWorker(carriers)).get());
    assertThat(carriers.join()).hasSize(1);
  }

  @Test
  void idleLoopsLetTheWorkersSleep() {
    until(
        () -> {
          long steps = workers.steps();
          Thread.sleep(200);
          return workers.steps() == steps;
        });
  }

  @Test
  void socketsAndTimersAreServedWhileATaskBlocks() throws IOException {
    workers.submit(_ -> end.join());
    assertServed(loop);
  }

  @Test
  void theyAreServedWhileTasksNeverRunOut() throws IOException {
    workers.submit(
        new Task() {
          @Override
          public void run(TaskThread worker) {
            workers.submit(this);
          }
        });
    assertServed(loop);
    until(() -> isServedByAWorker(loop));
  }

  /** O1521. */
  @Test
  void aNodesOneLoopHasItsOwnThreadWhileSeveralWorkersAreBusy() {
    var several = new Scheduler("several", 4);
    var central = new SharedEventLoop("central", NioIoHandler.newFactory());
    try {
      central.shareWith(several);
      until(() -> isServedByAWorker(central));
      for (int task = 0; task < 1024; task++) {
        several.submit(
            new Task() {
              @Override
              public void run(TaskThread worker) {
                if (!end.isDone()) {
                  several.submit(this);
                }
              }
            });
      }

      until(() -> keepsItsOwnThread(central));
      end.complete(true);
      until(() -> isServedByAWorker(central));
    } finally {
      assertThat(central.shutdownGracefully(0, 0, MILLISECONDS)).succeedsWithin(PATIENCE);
      several.close();
    }
  }

  /** O3155. */
  @Test
  void andWhileItsRoundsAreSlow() {
    var central = new SharedEventLoop("central", NioIoHandler.newFactory());
    try {
      central.shareWith(workers);
      until(() -> isServedByAWorker(central));

      until(
          () -> {
            for (int round = 0; round < 6; round++) {
              central.submit(SharedEventLoopTest::takeLong).get();
            }
            Thread.sleep(500);
            return keepsItsOwnThread(central);
          });
      until(() -> isServedByAWorker(central));
    } finally {
      assertThat(central.shutdownGracefully(0, 0, MILLISECONDS)).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void theyAreServedBesideACrowdThatSpinsAndByWorkersAfterIt() throws IOException {
    var spinning = new AtomicInteger();
    int crowd = 4 * Runtime.getRuntime().availableProcessors();
    for (int i = 0; i < crowd; i++) {
      workers.submit(
          _ -> {
            spinning.incrementAndGet();
            while (!end.isDone()) {
              Thread.onSpinWait();
            }
          });
    }
    assertServed(loop);
    until(() -> spinning.get() == crowd && !isServedByAWorker(loop));
    assertServed(loop);

    end.complete(true);
    until(() -> isServedByAWorker(loop));
  }

  @Test
  void aLoopThatBlocksHoldsUpNeitherTasksNorOtherLoops() throws IOException {
    until(
        () -> {
          var hasAWorker = new CompletableFuture<Boolean>();
          loop.execute(
              () -> {
                hasAWorker.complete(Thread.currentThread().isVirtual());
                if (hasAWorker.join()) {
                  end.join();
                }
              });
          return hasAWorker.get();
        });
    assertServed(other);
    var ran = new CompletableFuture<Boolean>();
    workers.submit(_ -> ran.complete(true));
    assertThat(ran).succeedsWithin(PATIENCE);

    end.complete(true);
    assertServed(loop);
    until(workers::isQuiet);
  }

  @Test
  void tasksRunOnceAndInOrderWhileTheLoopChangesThreads() {
    int[] ran = {0};
    int tasks = 200_000;
    for (int i = 0; i < tasks; i++) {
      int expected = i;
      loop.execute(() -> ran[0] += ran[0] == expected && loop.inEventLoop() ? 1 : -tasks);
      if (i % 100 == 0) {
        workers.submit(TaskThread::detach);
      }
    }
    assertThat(loop.inEventLoop()).isFalse();
    assertThat(loop.submit(() -> ran[0])).succeedsWithin(PATIENCE).isEqualTo(tasks);
  }

  @Test
  void aLoopOutlivesTheWorkers() throws IOException {
    workers.close();
    assertServed(loop);
  }

  @Test
  void aGroupNeedsALoop() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SharedEventLoop.newGroup("none", 0, workers));
  }

  private static boolean napIfOnAWorker(CompletableFuture<Set<Path>> result) throws IOException {
    if (!Thread.currentThread().isVirtual()) {
      return false;
    }
    assertThat(OwnThreads.mayHoldCaller()).isFalse();
    var carriers = new HashSet<Path>();
    for (int nap = 0; nap < 100; nap++) {
      carriers.add(Path.of("/proc/thread-self").toRealPath());
      Thread.startVirtualThread(Thread::yield);
      LockSupport.parkNanos(100_000);
    }
    return result.complete(carriers);
  }

  private static boolean isServedByAWorker(EventLoop loop) throws Exception {
    return loop.submit(() -> Thread.currentThread().isVirtual()).get();
  }

  private static void takeLong() {
    for (long until = System.nanoTime() + MILLISECONDS.toNanos(25); System.nanoTime() < until; ) {
      Thread.onSpinWait();
    }
  }

  private static boolean keepsItsOwnThread(EventLoop loop) throws Exception {
    for (int look = 0; look < 200; look++) {
      if (isServedByAWorker(loop)) {
        return false;
      }
    }
    return true;
  }

  private static void assertServed(EventLoop loop) throws IOException {
    var bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(new Echo())
            .bind(InetAddress.getLoopbackAddress(), 0);
    assertThat(bound).succeedsWithin(PATIENCE);
    try (var client = new Socket()) {
      client.connect(bound.channel().localAddress());
      client.setSoTimeout((int) PATIENCE.toMillis());
      for (int sent = 0; sent < 200; sent++) {
        client.getOutputStream().write(sent);
        assertThat(client.getInputStream().read()).isEqualTo(sent);
      }
    }
    var rings = new AtomicInteger();
    var timer = loop.scheduleWithFixedDelay(rings::incrementAndGet, 1, 1, MILLISECONDS);
    until(() -> rings.get() > 100);
    timer.cancel(false);
  }
}
