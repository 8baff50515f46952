package dev.troupe.names.runtime;

import dev.troupe.names.keeping.EntityProcess;
import dev.troupe.process.NodeId;
import dev.troupe.process.spi.Addressing;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.UnhandledMessage;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends what a run has left as that run's own messages, and only as fast as the stream clears. */
final class EstateOfARun implements EntityProcess.Estate {
  private static final Logger LOG = LoggerFactory.getLogger(EstateOfARun.class);
  private static final int SLICE_BYTES = 512 << 10;

  /** About what a frame or a mailbox adds to a message. */
  private static final int OVERHEAD_BYTES = 32;

  private final KeptRun run;
  private final Supplier<List<UnhandledMessage>> mail;
  private long bytes;

  EstateOfARun(KeptRun run, Supplier<List<UnhandledMessage>> mail) {
    this.run = run;
    this.mail = mail;
  }

  @Override
  public long bytes() {
    if (bytes == 0) {
      bytes = mail.get().stream().mapToLong(EstateOfARun::weigh).sum();
    }
    return bytes;
  }

  @Override
  @SuppressWarnings("unchecked") // The successor takes what its predecessor did.
  public void giveTo(NodeId node, long successor, long room, Runnable then) {
    var heir = (AnyPid<Object>) AnyPid.of(run.client.transit.pids().apply(node, successor));
    Iterator<UnhandledMessage> rest = within(room).iterator();
    heir.onLinksTurn(() -> sendSlice(heir, rest, then));
  }

  private List<UnhandledMessage> within(long room) {
    List<UnhandledMessage> all = mail.get();
    int count = 0;
    for (long left = room; count < all.size() && weigh(all.get(count)) <= left; count++) {
      left -= weigh(all.get(count));
    }
    if (count < all.size()) {
      LOG.error(
          "{} unhandled messages of {} are lost, since the mailboxes of its next node are full",
          all.size() - count,
          run.name);
    }
    return all.subList(0, count);
  }

  private static long weigh(UnhandledMessage message) {
    return (long) message.bytes() + OVERHEAD_BYTES;
  }

  private void sendSlice(AnyPid<Object> heir, Iterator<UnhandledMessage> rest, Runnable then) {
    for (long sent = 0; sent < SLICE_BYTES && rest.hasNext(); ) {
      UnhandledMessage next = rest.next();
      sent += weigh(next);
      try {
        heir.deliverAs(Addressing.INHERITED, run.number(), next.message(), next.bytes());
      } catch (RuntimeException unfit) {
        LOG.error("A message for {} cannot move with it: {}", run.name, unfit.getMessage());
      }
    }
    if (rest.hasNext()) {
      heir.onLinksTurn(() -> sendSlice(heir, rest, then));
    } else {
      heir.afterArrivalsFrom(run.number(), () -> run.client.post(then));
    }
  }
}
