package dev.troupe.process.spi;

import dev.troupe.process.Behavior;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For the network, which knows processes by their numbers and starts them for other nodes. */
public interface RemotingEngine extends DeliveryEngine, MessagingEngine {
  /** The local pid with this number. If there is none any more, a dead pid that equals it. */
  <M> AnyPid<M> pid(long number);

  /** Like {@link #pid}, for a pid whose {@link AnyPid#process} has the number {@code caller}. */
  AnyPid<?> replyPid(long number, long caller);

  /** The process that made the call with this number. Any other number stands for itself. */
  long callerOf(long number);

  /** A pid that never dies. {@code handler} runs in each sender, so it must be brief. */
  <T> AnyPid<T> endpoint(Consumer<T> handler);

  /** Makes a process without running it. {@code parent} is to link to it, from any node. */
  <T> UnstartedProcess<T> prepare(
      Behavior<T> behavior, @Nullable MailboxLimit mailbox, @Nullable Pid<?> parent);

  /** See {@link HostingEngine#setPorter}. */
  Porter porter();

  /** Whether a local process gets messages under any cluster-wide name. */
  boolean isNamed(Pid<?> local);

  /** Whether a local process gets messages under this cluster-wide name. */
  boolean holds(Pid<?> local, String name);
}
