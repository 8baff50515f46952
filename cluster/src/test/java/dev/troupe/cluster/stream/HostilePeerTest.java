package dev.troupe.cluster.stream;

import static dev.troupe.cluster.protocol.Lane.LIVE;
import static dev.troupe.cluster.view.Versions.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.stream.StreamEnding.Cause;
import dev.troupe.cluster.stream.ToyWorld.Node;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** A peer whose every byte the test chooses. */
class HostilePeerTest {
  private static final Member PEER = new Member(new NodeId("peer", 7), new Address("?", 1), "zone");

  private final ToyWorld world = new ToyWorld(1);
  private final Node node = world.start("node");

  private final class Peer implements Connection.Listener {
    final Connection connection = world.connectAsStranger(node, this);
    final StringBuilder heard = new StringBuilder();
    boolean closed;

    Peer() {
      world.run(5);
    }

    Peer say(byte[] bytes) {
      connection.write(bytes, 0, bytes.length);
      connection.flush();
      world.run(5);
      return this;
    }

    @Override
    public void onConnected() {}

    @Override
    public void onBytes(byte[] bytes, int offset, int length) {
      heard.append(new String(bytes, offset, length, StandardCharsets.ISO_8859_1));
    }

    @Override
    public void onClosed(String why) {
      closed = true;
    }
  }

  @Test
  void aConnectionThatNeverSpeaksIsClosedAfterTenSeconds() {
    var peer = new Peer();

    assertThat(world.runUntil(() -> peer.closed, 10_100)).isTrue();
    assertThat(peer.heard).contains("did not complete the handshake");
  }

  /** D16. It encodes records in another way. */
  @Test
  void theFirstVersionIsTurnedAway() {
    assertThat(new Peer().say(greeting(1, 1)).heard).contains("it speaks versions 1 to 1");
  }

  /** D37. It misreads fences and the stamps of registers. */
  @Test
  void theSecondVersionIsTurnedAway() {
    assertThat(new Peer().say(greeting(2, 2)).heard).contains("it speaks versions 2 to 2");
  }

  @Test
  void aLaterVersionIsAcceptedOnlyIfItStillSpeaksOurs() {
    assertThat(new Peer().say(greeting(NEWEST + 1, 99)).heard)
        .contains("it speaks versions %d to 99".formatted(NEWEST + 1));
    assertThat(node.recorder.all()).isEmpty();

    new Peer().say(greeting(NEWEST, 99));
    assertThat(node.recorder.all()).hasSize(1);
  }

  @Test
  void anOversizedFrameEndsTheStreamAtItsHeader() {
    byte[] header = ByteBuffer.allocate(5).putInt(Stream.MAX_FRAME_BYTES + 1).array();

    var peer = new Peer().say(greeting(NEWEST, NEWEST)).say(segment(0, header));

    assertThat(peer.closed).isTrue();
    assertThat(node.recorder.all().getFirst().ending().detail()).contains("the limit is");
  }

  /** A signal may be stuck behind such an answer, and its watcher must still hear within 5 s. */
  @Test
  void anAnswerThatWasHeldUpDoesNotStartTheWaitAnew() {
    var peer = new Peer().say(greeting(NEWEST, NEWEST));
    var end = node.recorder.all().getFirst();

    world.run(2_800);
    peer.say(WireFormat.encode(new StreamControl.Status(1, 1, new long[4], 0)));
    world.run(2_000);

    assertThat(end.ending().cause()).isEqualTo(Cause.SILENT);
  }

  @Test
  void aPeerThatAnswersPingsButAcknowledgesNothingLosesItsStream() {
    var peer = new Peer().say(greeting(NEWEST, NEWEST));
    var end = node.recorder.all().getFirst();
    end.send(LIVE, 100);

    for (int echo = 1; echo <= 12; echo++) {
      peer.say(WireFormat.encode(new StreamControl.Status(echo, echo, new long[4], 0)));
      world.run(260);
    }

    assertThat(end.ending().cause()).isEqualTo(Cause.STUCK);
  }

  @Test
  void aPeerThatTalksButDoesNotHearLosesItsStream() {
    var peer = new Peer().say(greeting(NEWEST, NEWEST));

    for (int stamp = 1; stamp <= 12; stamp++) {
      peer.say(WireFormat.encode(new StreamControl.Status(stamp, 1, new long[4], 0)));
      world.run(260);
    }

    assertThat(node.recorder.all().getFirst().ending().cause()).isEqualTo(Cause.SILENT);
  }

  @Test
  void anAttachmentThatWasOvertakenDisturbsNothing() {
    var leader = new Member(new NodeId("leader", 7), PEER.address(), "zone");
    byte[] hello =
        join(
            WireFormat.PREAMBLE,
            WireFormat.encode(new StreamControl.Hello(NEWEST, NEWEST, "test", leader)));
    var slow = new Peer().say(hello);
    var fast = new Peer().say(hello);

    fast.say(WireFormat.encode(new StreamControl.Attach(1, 2)));
    slow.say(WireFormat.encode(new StreamControl.Attach(1, 1)));

    assertThat(slow.closed).isTrue();
    assertThat(fast.closed).isFalse();
  }

  @Test
  void noDamageToAConversationEscapesAsAnException() {
    byte[] frame = ByteBuffer.allocate(6).putInt(1).array();
    byte[] conversation =
        join(
            greeting(NEWEST, NEWEST),
            WireFormat.encode(new StreamControl.Status(1, 1, new long[4], 0)),
            segment(0, frame),
            WireFormat.encode(new StreamControl.End("bye")));

    for (int round = 0; round < 3_000; round++) {
      byte[] damaged = conversation.clone();
      for (int flips = 1 + world.random.nextInt(3); flips > 0; flips--) {
        damaged[world.random.nextInt(damaged.length)] = (byte) world.random.nextInt(-2, 8);
      }
      new Peer().say(damaged).connection.close();
    }

    assertThat(node.board.statistics().turnedAway()).isPositive();
    assertThat(node.board.statistics().endings()).containsKey(Cause.UNDECODABLE);
    Node friend = world.start("friend");
    friend.keep(node);
    assertThat(world.runUntil(() -> node.reaches(friend), 100)).isTrue();
  }

  private static byte[] greeting(int oldestVersion, int newestVersion) {
    return join(
        WireFormat.PREAMBLE,
        WireFormat.encode(new StreamControl.Hello(oldestVersion, newestVersion, "test", PEER)),
        WireFormat.encode(new StreamControl.Ready()));
  }

  private static byte[] segment(long position, byte[] bytes) {
    return join(WireFormat.segmentHeader(LIVE, position, bytes.length), bytes);
  }

  private static byte[] join(byte[]... parts) {
    var all = new ByteArrayOutputStream();
    for (byte[] part : parts) {
      all.writeBytes(part);
    }
    return all.toByteArray();
  }
}
