package dev.troupe.names.keeping;

import dev.troupe.names.directory.Resident;
import dev.troupe.names.keeping.LedgerClient.History;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What the ledger and the replicas have been told of an {@link Activation}. It is a superclass, not
 * a field, to spare each kept process an object.
 *
 * <p>A process that runs on the ledger's word alone is not <i>proven</i>, and the replicas are not
 * made sure of it, until somebody asks for it or a review finds no newer stop. Meanwhile they only
 * note that it has been revived, so that a successor may ask the ledger although this node is away.
 */
abstract class ActivationRecord extends Resident {
  private enum Saving {
    /** The ledger may or may not have a start. */
    UNKNOWN,
    /** It has one, but whether that is on three disks only its writer knows. */
    SEEN,
    WRITING,
    ACKNOWLEDGED
  }

  final EntityHost entityHost;
  private Saving saving = Saving.UNKNOWN;
  private boolean proven;
  private boolean revived;

  /** Whether the ledger may have starts that the next one will make void. */
  private boolean hasPast;

  /** How many of its starts are on their way to the ledger. */
  private byte openWrites;

  /** Of the newest start that this has written or read. */
  private long stamp;

  ActivationRecord(EntityHost entityHost, String name) {
    super(name);
    this.entityHost = entityHost;
  }

  /** Whether it belongs in the ledger. */
  abstract boolean isKept();

  /** See {@link dev.troupe.names.resource.Resource.Factory#storesStarts}. */
  boolean storesStarts() {
    return true;
  }

  abstract boolean mayLeave();

  /** Whether it has left this node for good. */
  abstract boolean isGone();

  /** A start has been acknowledged, or could not be written. */
  abstract void onWritten(boolean acknowledged);

  /** It runs by mistake. */
  abstract void retract();

  @Override
  public final boolean isProven() {
    return proven;
  }

  @Override
  public final boolean isRevived() {
    return revived;
  }

  /** The replicas were sure of it. */
  final void onRemembered() {
    proven = true;
  }

  /** It runs again, because of the start with this stamp; or 0 if the replicas were sure. */
  final void onRevived(long start) {
    stamp = start;
    hasPast = true;
    if (!proven) {
      revived = true;
      entityHost.holder.affirm(hold());
    }
    entityHost.reconciler.reviewLater(this);
  }

  final void prove() {
    if (!proven) {
      proven = true;
      entityHost.holder.affirm(hold());
    }
  }

  /** Whether a start of its own has been acknowledged. If not, one is being written. */
  final boolean ensureSaved() {
    if (saving == Saving.UNKNOWN || saving == Saving.SEEN) {
      prove();
      if (storesStarts()) {
        saving = Saving.WRITING;
        entityHost.ledgerClient.save(this);
      } else {
        saving = Saving.ACKNOWLEDGED;
      }
    }
    return saving == Saving.ACKNOWLEDGED;
  }

  /** See {@link LedgerClient#remove}. A kind that stores no starts may have some from before. */
  final void removeStarts(BooleanSupplier isEnded, Runnable then) {
    entityHost.ledgerClient.remove(
        this, stamp, () -> isEnded.getAsBoolean() && entityHost.directory.holds(this), then);
    saving = Saving.UNKNOWN;
    stamp = 0;
  }

  final boolean hasStamp(long start) {
    return stamp == start;
  }

  final void onStamped(long stamp) {
    this.stamp = stamp;
    openWrites++;
  }

  /** The write of a start that was stamped has an outcome. */
  final void onWriteEnded() {
    openWrites--;
  }

  final boolean hasOpenWrites() {
    return openWrites != 0;
  }

  final void onSaved(long written) {
    if (written == stamp) {
      saving = Saving.ACKNOWLEDGED;
      if (hasPast) {
        entityHost.ledgerClient.removeStartsBefore(name(), stamp);
      }
      onWritten(true);
    }
  }

  final void onNotSaved() {
    if (saving != Saving.WRITING) {
      return;
    }
    saving = Saving.UNKNOWN; // Even one that is ending may run here again.
    hasPast = true;
    if (isKept()) {
      entityHost.reconciler.reviewLater(this);
      onWritten(false);
    }
  }

  /** Compares itself with the ledger, and returns false if there is no need. */
  boolean review(Runnable then) {
    if (!needsReview()) {
      return false;
    }
    Consumer<Optional<History>> reader =
        history -> {
          if (needsReview()) {
            history.ifPresentOrElse(
                this::onReviewed, () -> entityHost.reconciler.reviewLater(this));
          }
          then.run();
        };
    if (proven) {
      entityHost.ledgerClient.readStart(name(), reader);
    } else {
      entityHost.ledgerClient.read(name(), Set::of, reader);
    }
    return true;
  }

  private boolean needsReview() {
    return saving == Saving.UNKNOWN && mayLeave() && isKept();
  }

  private void onReviewed(History history) {
    if (!proven && history.stopped() > Math.max(stamp, history.started())) {
      retract();
    } else if (history.isKept()) {
      saving = Saving.SEEN;
      prove();
    } else {
      ensureSaved();
    }
  }
}
