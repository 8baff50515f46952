package dev.troupe.cluster.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troupe.cluster.OpenFiles;
import dev.troupe.cluster.stream.Complaints;
import dev.troupe.cluster.stream.Connection;
import dev.troupe.cluster.stream.Network;
import dev.troupe.cluster.view.Address;
import dev.troupe.process.schedule.LoopThread;
import dev.troupe.process.schedule.Scheduler;
import dev.troupe.process.schedule.ThreadPriorities;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stream protocol's world in a real node: one Netty event loop, on epoll where there is one.
 */
final class SocketNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(SocketNetwork.class);

  private static final Pattern REFUSAL = Pattern.compile("error\\(-111\\)|Connection refused");

  private final boolean epoll = Epoll.isAvailable();
  private final ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
  private final byte[] scratch = new byte[SocketConnection.BUFFER_BYTES];
  private final Complaints complaints = new Complaints(LOG);
  private final CoreUse coreUse = CoreUse.ofThisJvm();
  private final InetAddress local;
  private final SharedEventLoop loop;
  private final SocketThreads socketThreads;
  private final IntPredicate isHeavyAfter;
  private final @Nullable HandshakeGuard handshakes;
  private final HostResolver resolver;
  private volatile @Nullable Scheduler workers;
  private volatile boolean outOfMemory;

  SocketNetwork(
      String node,
      InetAddress local,
      @Nullable TlsFiles tls,
      HostResolver.Lookup lookup,
      IntPredicate isHeavyAfter) {
    this.isHeavyAfter = isHeavyAfter;
    this.local = local;
    IoHandlerFactory handlers = epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    loop = new SharedEventLoop("troupe-network-" + node, handlers);
    socketThreads = new SocketThreads("troupe-sockets-" + node, handlers);
    loop.execute(ThreadPriorities::wakeCallerFirst);
    int maxStrangers = OpenFiles.ofThisJvm().forStrangers();
    handshakes =
        tls == null ? null : new HandshakeGuard(node, tls::current, maxStrangers, this::complain);
    resolver = new HostResolver(lookup, this::execute, this::complain);
  }

  void shareWith(Scheduler workers) {
    this.workers = workers;
    loop.shareWith(workers);
  }

  @Override
  public boolean isRecovering() {
    return workers instanceof Scheduler shared && shared.isBehindWithRecovery();
  }

  @Nullable LoopThread threadInCharge() {
    return loop.threadInCharge();
  }

  /** Takes the port. Connections wait in the kernel until the channel is set to read. */
  Channel listen(int port, Function<Connection, Connection.Listener> accepting) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    prepare(channel, channel.remoteAddress(), false).start(accepting);
                  }
                })
            .bind(local, port);
    if (!bound.awaitUninterruptibly(30, SECONDS) || !bound.isSuccess()) {
      throw new IOException(
          bound.isDone() ? bound.cause().getMessage() : "timed out", bound.cause());
    }
    return bound.channel();
  }

  @Override
  public void connect(Address address, Function<Connection, Connection.Listener> dialing) {
    resolver.resolve(address, found -> connect(found, dialing));
  }

  private void connect(InetSocketAddress to, Function<Connection, Connection.Listener> dialing) {
    SocketChannel channel;
    try {
      channel = epoll ? new EpollSocketChannel() : new NioSocketChannel();
    } catch (RuntimeException failure) {
      complain("Cannot dial " + to, "no socket could be opened (" + failure.getMessage() + ")");
      return;
    }
    loop.register(channel)
        .addListener(
            registered -> {
              if (registered.isSuccess()) {
                SocketConnection connection = prepare(channel, to, true);
                connection.start(dialing);
                execute(() -> dial(channel, to, connection));
              }
            });
  }

  private void dial(SocketChannel channel, InetSocketAddress to, SocketConnection connection) {
    // Leaving from the address that it listens on lets firewalls tell a machine's nodes apart.
    boolean bind = !local.isAnyLocalAddress() && local.getClass() == to.getAddress().getClass();
    channel
        .connect(to, bind ? new InetSocketAddress(local, 0) : null)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                LOG.debug("Cannot connect to {}: {}", to, connected.cause().toString());
                if (isRefusal(connected.cause())) {
                  execute(connection::onRefused);
                }
                channel.close();
              }
            });
  }

  /**
   * Other failures, such as an unreachable network, have the same class. Linux translates the
   * words, so there the number counts, which epoll gives too.
   */
  static boolean isRefusal(Throwable failure) {
    return failure instanceof ConnectException
        && REFUSAL.matcher(String.valueOf(failure.getMessage())).find();
  }

  private SocketConnection prepare(
      SocketChannel channel, InetSocketAddress remote, boolean dialed) {
    channel.config().setTcpNoDelay(true).setAllocator(allocator);
    if (handshakes != null) {
      handshakes.secure(channel, dialed, allocator);
    }
    return new SocketConnection(this, channel, remote);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public boolean isShortOfCores() {
    return coreUse.isHigh(nanoTime());
  }

  @Override
  public void readEvery(long nanos) {
    loop.setPeriod(nanos);
  }

  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(() -> run(task));
    } catch (RejectedExecutionException _) {
      LOG.trace("A task came after the node had stopped");
    }
  }

  @Override
  public void executeAtOnce(Runnable task) {
    execute(task);
    loop.beginRoundNow();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(() -> run(task), delayNanos, NANOSECONDS);
  }

  private void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      onFailure(failure);
      LOG.error("A task of the stream protocol has failed", failure);
    }
  }

  /** Netty catches whatever is thrown, so a lack of memory must be passed on by hand. */
  void onFailure(@Nullable Throwable failure) {
    if (failure instanceof OutOfMemoryError
        || (failure != null && failure.getCause() instanceof OutOfMemoryError)) {
      outOfMemory = true;
    }
  }

  boolean hasRunOutOfMemory() {
    return outOfMemory;
  }

  /** The JDK's ciphers work on arrays, and sockets on native memory. */
  ByteBuf newBuffer(int size) {
    return handshakes != null ? allocator.heapBuffer(size) : allocator.directBuffer(size);
  }

  EventLoop loop() {
    return loop;
  }

  /** See {@link HeavyTraffic}. */
  boolean isHeavyAfter(int bytes) {
    return isHeavyAfter.test(bytes);
  }

  EventLoop nextSocketThread() {
    return socketThreads.next();
  }

  byte[] scratch() {
    return scratch;
  }

  void complain(String what, String reason) {
    complaints.add(nanoTime(), what, reason);
  }

  /** Closes every socket, after the tasks that wait. */
  void close() {
    loop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(5, SECONDS);
    socketThreads.close();
    if (handshakes != null) {
      handshakes.close();
    }
  }
}
