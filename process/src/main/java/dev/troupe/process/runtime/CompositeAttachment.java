package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.SenderOutbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Several attachments as one. Nearly every process has one or none, and then needs no list, which
 * would cost each of its messages a cache miss.
 */
record CompositeAttachment(List<Attachment> all) implements Attachment {
  static List<Attachment> listOf(@Nullable Attachment held) {
    return switch (held) {
      case null -> List.of();
      case CompositeAttachment several -> several.all;
      default -> List.of(held);
    };
  }

  static Attachment with(@Nullable Attachment held, Attachment added) {
    if (held == null) {
      return added;
    }
    List<Attachment> all = new ArrayList<>(listOf(held));
    all.add(added);
    return new CompositeAttachment(all);
  }

  static @Nullable Attachment without(@Nullable Attachment held, Attachment removed) {
    if (held == removed) {
      return null;
    }
    List<Attachment> rest = new ArrayList<>(listOf(held));
    rest.removeIf(each -> each == removed);
    return switch (rest.size()) {
      case 0 -> null;
      case 1 -> rest.getFirst();
      default -> new CompositeAttachment(rest);
    };
  }

  @Override
  public @Nullable Reason veto() {
    for (Attachment attachment : all) {
      Reason objection = attachment.veto();
      if (objection != null) {
        return objection;
      }
    }
    return null;
  }

  @Override
  public @Nullable SenderOutbox outbox() {
    for (Attachment attachment : all) {
      if (attachment.outbox() instanceof SenderOutbox outbox) {
        return outbox;
      }
    }
    return null;
  }

  @Override
  public boolean deferIdle() {
    return all.stream().anyMatch(Attachment::deferIdle);
  }

  @Override
  public void onStopping() {
    all.forEach(Attachment::onStopping);
  }

  @Override
  public boolean requestsStops() {
    return all.stream().anyMatch(Attachment::requestsStops);
  }

  @Override
  public Reason deathBy(Reason signal) {
    Reason reason = signal;
    for (Attachment attachment : all) {
      reason = attachment.deathBy(reason);
    }
    return reason;
  }

  @Override
  public void release(Pid<?> pid, Reason reason) {
    all.forEach(attachment -> attachment.release(pid, reason));
  }

  @Override
  public boolean confirmsEnds() {
    return all.stream().anyMatch(Attachment::confirmsEnds);
  }

  @Override
  public void retire(Pid<?> pid, Reason reason, Consumer<Boolean> isConfirmed) {
    all.forEach(attachment -> attachment.retire(pid, reason, isConfirmed));
  }
}
