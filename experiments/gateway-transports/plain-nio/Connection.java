package dev.troupe.tidewire.gateway;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * One client's socket: reads it, holds the client to its pace and its deadlines, and closes it.
 * Only its {@link Loop} calls it. A quiet connection has no buffer and no timer.
 */
final class Connection {
  private static final Frame PING = Frame.of(Frame.PING, new byte[0]);

  private final SelectionKey key;
  private final Service service;
  private final Outbox outbox;
  private final Allowance allowance;
  private final Conversation conversation;
  private final long openedAt;

  /** Null until the handshake is done. */
  private @Nullable FrameReader frames;

  /** The beginning of a frame, or of the handshake, whose rest has yet to come. */
  private byte @Nullable [] incomplete;

  /** When the last frame came, or else when the client was pinged for its silence. */
  private long quietSince;

  private boolean isPinged;
  private long upgradedAt;

  Connection(SelectionKey key, Service service, long now) {
    this.key = key;
    this.service = service;
    outbox = new Outbox(key, service);
    allowance = new Allowance(service.limits().framesPerSecond(), now);
    conversation = new Conversation(service, channel(), outbox);
    openedAt = now;
    quietSince = now;
  }

  /** Does what the socket is ready for. The loop lends it a buffer, with room for any frame. */
  void onReady(ByteBuffer buffer) throws IOException {
    int ready = key.readyOps();
    if ((ready & SelectionKey.OP_WRITE) != 0) {
      outbox.flush();
    }
    if ((ready & SelectionKey.OP_READ) != 0) {
      read(buffer.clear());
    }
  }

  /** Acts on any deadline that has passed. */
  void checkDeadlines(long now) {
    if (outbox.isClosing()) {
      if (outbox.hasLingered(now)) {
        close();
      }
    } else if (!conversation.isSignedIn()
        && now - openedAt > service.limits().signInWithin().toNanos()) {
      dismiss(Farewell.NOT_SIGNED_IN);
    } else if (frames != null && now - quietSince > service.limits().maxSilence().toNanos() / 2) {
      if (isPinged) {
        outbox.close(Farewell.SILENT);
      } else {
        outbox.send(PING);
        isPinged = true;
        quietSince = now;
      }
    } else {
      outbox.closeIfStalled(now);
    }
  }

  /** Tells the client why it must go, if it can be told anything yet. */
  void dismiss(Farewell why) {
    if (frames == null) {
      close();
    } else {
      outbox.close(why);
    }
  }

  /**
   * Others wait for its place. It keeps that if it has signed in, or has only just been answered.
   */
  void hurry(ByteBuffer buffer) throws IOException {
    if (isOpen() && !outbox.isClosing()) {
      read(buffer.clear());
    }
    boolean hasHadItsTime =
        frames == null || System.nanoTime() - upgradedAt > Roster.HURRIED_SIGN_IN_NANOS;
    if (hasHadItsTime && !conversation.isSignedIn()) {
      close();
    }
  }

  boolean isOpen() {
    return channel().isOpen();
  }

  /** Closes the socket at once, and ends the session. */
  void close() {
    if (isOpen()) {
      outbox.discard();
      conversation.end();
      service.roster().close(channel());
    }
  }

  private void read(ByteBuffer buffer) throws IOException {
    if (incomplete != null) {
      buffer.put(incomplete);
      incomplete = null;
    }
    if (channel().read(buffer) < 0) {
      close();
      return;
    }
    buffer.flip();
    try {
      if (frames == null) {
        shakeHands(buffer);
      }
      while (frames != null && isOpen() && frames.read(buffer) instanceof FrameReader.Received it) {
        onFrame(it);
      }
      if (buffer.hasRemaining()) {
        incomplete = new byte[buffer.remaining()];
        buffer.get(incomplete);
      }
    } catch (FrameReader.Violation violation) {
      outbox.close(violation.farewell);
      key.interestOpsAnd(~SelectionKey.OP_READ);
    }
  }

  private void shakeHands(ByteBuffer buffer) {
    Handshake handshake = Handshake.read(buffer, service::takesClients);
    if (handshake != null) {
      outbox.send(handshake.response());
      if (handshake.upgrades()) {
        frames = new FrameReader();
        upgradedAt = System.nanoTime();
      } else {
        close();
      }
    }
  }

  /** Every frame is charged for, also a ping or an empty fragment. */
  private void onFrame(FrameReader.Received frame) throws FrameReader.Violation {
    quietSince = System.nanoTime();
    isPinged = false;
    allowance.spend(frame.length(), quietSince);
    if (allowance.isFlooded()) {
      throw new FrameReader.Violation(Farewell.FLOOD);
    }
    switch (frame.opcode()) {
      case Frame.TEXT -> conversation.onMessage(frame.content(), allowance.isOverdrawn());
      case Frame.PING -> outbox.send(Frame.of(Frame.PONG, frame.content()));
      case Frame.CLOSE -> {
        outbox.close(Farewell.GOODBYE);
        close();
      }
      default -> {}
    }
  }

  private SocketChannel channel() {
    return (SocketChannel) key.channel();
  }
}
