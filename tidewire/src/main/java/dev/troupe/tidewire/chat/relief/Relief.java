package dev.troupe.tidewire.chat.relief;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.forwarder.SignInQueue;
import dev.troupe.tidewire.chat.session.Guard;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a node that is behind out of it: it refuses sign-ins, and then sends a share of its clients
 * away each second, as {@link Shedding} decides. None of that waits in the workers' queues.
 * Thread-safe.
 */
public final class Relief {
  private static final Logger LOG = LoggerFactory.getLogger(Relief.class);
  private static final long ROUND = Duration.ofSeconds(1).toNanos();

  private final Node node;
  private final SignInQueue signIns;
  private final Guard guard;
  private final BooleanSupplier takesClients;
  private final List<BooleanSupplier> entrances = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isSending = new AtomicBoolean();
  private final Broker broker;
  private volatile UnaryOperator<Strain> correction = UnaryOperator.identity();
  private volatile Strain strain = Strain.NONE;
  private volatile boolean refuses;
  private volatile long sentAway;

  // For the thread that looks.
  private long roundBegan;
  private long backlogMillis;
  private int looks;

  public Relief(Node node, SignInQueue signIns, Guard guard, BooleanSupplier takesClients) {
    this.node = node;
    this.signIns = signIns;
    this.guard = guard;
    this.takesClients = takesClients;
    broker = new Broker(node.cluster(), () -> strain, this::isOpen, this::onVerdict);
  }

  /** See {@link dev.troupe.tidewire.chat.Chat#addEntrance}. */
  public synchronized void addEntrance(BooleanSupplier hasPlaces) {
    entrances.add(hasPlaces);
    if (entrances.size() == 1) {
      Pid<ReliefMessage> started = node.spawn(broker);
      roundBegan = node.nanoTime();
      var _ = node.lateness().watch(() -> onLook(started));
    }
  }

  public boolean refusesSignIns() {
    return refuses;
  }

  /** How many clients it has sent away so far. */
  public long sentAway() {
    return sentAway;
  }

  /** How many other nodes it can ask for room. */
  public int peersMet() {
    return broker.peersMet();
  }

  /** For tests, whose nodes share one JVM, and so cannot tell their cores apart. */
  public void correctWith(UnaryOperator<Strain> correction) {
    this.correction = correction;
  }

  private boolean isOpen() {
    return !refuses
        && takesClients.getAsBoolean()
        && entrances.stream().anyMatch(BooleanSupplier::getAsBoolean);
  }

  private void onLook(Pid<ReliefMessage> started) {
    long least = node.lateness().hasLapsed() ? Strain.BEHIND_MILLIS : 0; // It may be late to read.
    backlogMillis += Math.max(least, node.lateness().backlog().toMillis());
    looks++;
    long now = node.nanoTime();
    if (now - roundBegan >= ROUND) {
      strain =
          correction.apply(
              new Strain(
                  backlogMillis / looks,
                  signIns.takeWait().toMillis(),
                  node.deniedShareOfCores(),
                  node.idleShareOfCores()));
      roundBegan = now;
      backlogMillis = 0;
      looks = 0;
      started.offer(new ReliefMessage.Round());
    }
  }

  private void onVerdict(Shedding.Verdict verdict) {
    if (verdict.refuses() != refuses) {
      refuses = verdict.refuses();
      if (refuses) {
        LOG.info(
            "This node leaves new clients to others that have more room. Its work waits {} ms, a sign-in takes {} ms, and it is denied {}% of its cores",
            strain.backlogMillis(), strain.signInMillis(), Math.round(100 * strain.deniedShare()));
      } else {
        LOG.info("This node takes new clients again. It has sent {} away in all", sentAway);
      }
    }
    if (verdict.most() > 0 && isSending.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("tidewire-shedding").start(() -> sendAway(verdict));
    }
  }

  private void sendAway(Shedding.Verdict verdict) {
    try {
      sentAway = sentAway + guard.sendAway(verdict.share(), verdict.most());
    } finally {
      isSending.set(false);
    }
  }
}
