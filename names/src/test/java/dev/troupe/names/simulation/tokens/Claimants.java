package dev.troupe.names.simulation.tokens;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.keeping.EntityLedger;
import dev.troupe.names.lock.Fencing;
import dev.troupe.names.lock.Hold;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.simulation.FlakyLedger;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes one name on any node, draws a few tokens and lets go. Each must be above all before it. */
final class Claimants {
  private static final String NAME = Keys.registered("crown");

  /** A first claim fails while the node opens its leases. */
  private static final int MOST_TRIES = 20;

  private final Simulation simulation;
  private final Set<SimulatedNode> claiming = new HashSet<>();
  private long highest;
  private long drawnAt = -1;

  Claimants(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Gives a booting node the lock, and no processes. */
  NamesProtocol install(SimulatedNode node) {
    EntityLedger unused = new FlakyLedger(simulation);
    return node.install(
        NamesProtocol.NAME,
        NamesMessage.class,
        host -> new NamesProtocol(host, unused, (_, _, then) -> then.run(), Runnable::run));
  }

  /** The node tries briefly, unless it is trying already. */
  void claimOn(SimulatedNode node, int tokens) {
    if (claiming.add(node)) {
      var claimant = new Claimant(node, tokens);
      claimant.protocol.rpc.soon(claimant::claim);
    }
  }

  void claimAnywhere() {
    if (!simulation.nodes().isEmpty()) {
      claimOn(simulation.pick(simulation.nodes()), 1 + simulation.random().nextInt(3));
    }
  }

  long highest() {
    return highest;
  }

  void checkDrawnSince(long time) {
    check(drawnAt > time, "nobody gets a token");
  }

  private final class Claimant implements Hold.Owner {
    private final SimulatedNode node;
    private final NamesProtocol protocol;
    private int wanted;
    private int tries;
    private @Nullable Hold hold;

    Claimant(SimulatedNode node, int wanted) {
      this.node = node;
      this.wanted = wanted;
      protocol = node.part(NamesProtocol.class);
    }

    void claim() {
      hold = protocol.holder.claim(this);
      if (hold == null && tries++ < MOST_TRIES) {
        protocol.rpc.after(Duration.ofMillis(10), this::claim);
      } else if (hold == null) {
        claiming.remove(node);
      } else {
        protocol.rpc.after(Duration.ofSeconds(5), this::letGo);
      }
    }

    @Override
    public String name() {
      return NAME;
    }

    @Override
    public void onWon(Memory memory, @Nullable NodeId previous) {
      draw();
    }

    @Override
    public void onRefused() {
      letGo();
    }

    @Override
    public void onLost() {
      letGo();
    }

    private void draw() {
      if (hold == null || wanted-- == 0) {
        letGo();
        return;
      }
      Fencing.draw(
          protocol.rpc,
          hold,
          token -> {
            if (token.isPresent() && hold != null && protocol.holder.isValid(hold)) {
              use(token.getAsLong());
            }
            draw();
          });
    }

    private void use(long token) {
      check(token > highest, "%s got the token %x after %x", node, token, highest);
      highest = token;
      drawnAt = simulation.now();
      simulation.count("fencing tokens");
    }

    private void letGo() {
      if (hold != null) {
        protocol.holder.release(hold, Parting.WITHDRAW);
        hold = null;
        claiming.remove(node);
      }
    }
  }
}
