package dev.troupe.tidewire.membership;

import dev.troupe.process.Pid;
import dev.troupe.process.TypeName;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import java.util.Set;

/** All that a clerk accepts. */
sealed interface ClerkMessage {
  /** Each takes a pass over its user's record. It gets no answer if the outcome is unknown. */
  sealed interface Errand extends ClerkMessage {
    String user();
  }

  /** See {@link Memberships#change}. Its sender waits for so many nanoseconds. */
  record Amend(String user, Intent intent, long patience, Pid<Verdict> reply) implements Errand {}

  /** Asks for a commit, after which the record's replicas agree, and for what was committed. */
  record Settle(String user, Pid<Stays> reply) implements Errand {}

  /** See {@link Memberships#adopt}. */
  record Adopt(String user, Stays stays, Pid<Boolean> reply) implements Errand {}

  /** See {@link Memberships#relist}. */
  record Relist(String user, Set<String> rooms, Pid<Boolean> reply) implements Errand {}

  /** Asks to drop the user's {@link Spares}, if the record can be put on three disks. */
  record DropSpares(String user, Pid<Boolean> reply) implements Errand {}

  /** See {@link Memberships#expect}. */
  record Expect(String user, Pid<Boolean> reply) implements ClerkMessage {}

  /** The reminder that starts a clerk whose note has outlived it. */
  @TypeName("tidewire.ResumeClerk")
  record Resume() implements ClerkMessage {}

  /** The clerk's timer. */
  enum Due implements ClerkMessage {
    LOOK
  }
}
