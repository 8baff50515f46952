package dev.troupe.cluster.consensus;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One voter's part in a log of commands.
 *
 * <p><b>Invariant:</b> all voters are handed the same commands in the same order.
 *
 * <p>The log lives in memory, which is sound because a voter is one start of a node and never comes
 * back. The voters never change and their number is odd, which avoids two known defects of
 * MicroRaft 0.9. The log is never compacted: its user starts another once this one {@link #isLong}.
 */
public final class ReplicatedLog {
  private static final int LONG = 256;
  private static final Duration HEAD_START = Duration.ofMillis(400);
  private static final Bytes NEW_TERM = Bytes.EMPTY;
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderElectionTimeoutMillis(500)
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(2)
          .setRaftNodeReportPublishPeriodSecs(3_600)
          .setMaxPendingLogEntryCount(LONG)
          .setCommitCountToTakeSnapshot(32 * LONG)
          .build();

  private final NodeId self;
  private final List<NodeId> voters;
  private final HostedExecutor executor;
  private final HostedClock clock;
  private final RaftNodeImpl raft;
  private boolean proposing;
  private long length;

  /**
   * Starts voting.
   *
   * @param name tells this log from others in MicroRaft's log lines
   * @param voters an odd number, this node among them; the first is the likely leader
   */
  public ReplicatedLog(
      Host<?> host,
      String name,
      List<NodeId> voters,
      BiConsumer<NodeId, Packet> send,
      Consumer<Bytes> committed) {
    if (voters.size() % 2 == 0) {
      throw new IllegalArgumentException("an even number of voters is not safe: " + voters);
    }
    this.voters = voters;
    self = host.self().id();
    executor = new HostedExecutor(host);
    clock = new HostedClock(host);
    raft =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(name)
                .setLocalEndpoint(new Voter(self))
                .setInitialGroupMembers(voters.stream().<RaftEndpoint>map(Voter::new).toList())
                .setConfig(CONFIG)
                .setExecutor(executor)
                .setClock(clock)
                .setRandom(new Random(host.random().nextLong()))
                .setTransport(new Outbox(send))
                .setStateMachine(new Commands(committed))
                .build();
    raft.start();
  }

  /** Takes a packet from another voter of this log. */
  public void receive(NodeId from, Packet packet) {
    if (packet instanceof Packet.PreVoted(int term, boolean granted)
        && !granted
        && term > raft.getTerm().getTerm() + 1) {
      // MicroRaft overlooks the higher term, and the voters might never elect a leader again.
      raft.toFollower(term);
    }
    raft.handle(Translation.toMessage(raft.getGroupId(), new Voter(from), packet));
  }

  /** Whether this voter believes that it leads. */
  public boolean isLeader() {
    return raft.state().role() == RaftRole.LEADER;
  }

  /** Whether the fate of this voter's last proposal is still open. */
  public boolean isProposing() {
    return proposing;
  }

  /** Whether it is time to move on to a new log. */
  public boolean isLong() {
    return length >= LONG;
  }

  /** Offers a command, which may or may not be committed. */
  public void propose(Bytes command) {
    proposing = true;
    raft.replicate(command).whenComplete((_, _) -> proposing = false);
  }

  /** Never votes, sends or commits again. */
  public void stop() {
    executor.stop();
  }

  private final class Outbox implements Transport {
    private final BiConsumer<NodeId, Packet> send;

    Outbox(BiConsumer<NodeId, Packet> send) {
      this.send = send;
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      Packet packet = Translation.toPacket(message);
      // All voters start at the same moment, and would split the vote.
      boolean yields = !voters.getFirst().equals(self) && clock.age().compareTo(HEAD_START) < 0;
      if (!(yields && packet instanceof Packet.PreVote)) {
        send.accept(((Voter) target).node(), packet);
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }

  private final class Commands implements StateMachine {
    private final Consumer<Bytes> committed;

    Commands(Consumer<Bytes> committed) {
      this.committed = committed;
    }

    @Override
    public Object runOperation(long index, Object command) {
      length = index;
      if (!command.equals(NEW_TERM)) {
        // As a step of its own, since MicroRaft would swallow what the consumer throws.
        executor.execute(() -> committed.accept((Bytes) command));
      }
      return index;
    }

    @Override
    public Object getNewTermOperation() {
      return NEW_TERM;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
      throw new IllegalStateException("this log should have been replaced long ago");
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
      throw new IllegalStateException("no voter takes snapshots");
    }
  }
}
