package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import dev.troupe.process.message.Opaque;

/** What supervisors accept. Requests carry functions and keys, so they stay on their node. */
interface SupervisorRequest extends Opaque {
  /** Both types of supervisor answer this. */
  record ListChildren(int limit, Pid<Children> reply) implements SupervisorRequest {}

  /** Both types answer this, after their last child is gone. */
  record Stop(Pid<Boolean> reply) implements SupervisorRequest {}
}
