package dev.troupe.names.route;

import dev.troupe.names.wire.Question;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** What routes need to be told. Thread-safe, and nothing blocks. */
public interface Resolver {
  /** What is known of one name on one node. */
  enum Presence {
    HOLDER,
    NO_HOLDER,
    /** Its lease is overdue, or there is no stream to it. */
    UNSURE
  }

  /**
   * Finds the holder to cache, within {@code patience}. {@code found} must run before the holder's
   * recall is passed to {@link Routes#recall}. So must {@code leaving}, which runs instead for a
   * holder that is finishing its work. While it is {@code abandoned}, it starts no kept process.
   */
  void resolve(
      String name,
      Duration patience,
      Consumer<Pid<?>> found,
      Consumer<Pid<?>> leaving,
      Consumer<Reason> failed,
      BooleanSupplier abandoned);

  /**
   * Like {@link #resolve}, but it asks only {@code node}, and only once. That takes neither a view
   * nor the name's replicas.
   */
  void resolveOn(
      NodeId node, String name, Consumer<Pid<?>> found, Consumer<Pid<?>> leaving, Runnable failed);

  /** Has a holder that is finishing its work answer the present search soon, as leaving. */
  void hurry(String name);

  /**
   * The mailbox that the holder of this name is taken to have, until it says how much room it has.
   */
  MailboxLimit mailboxOf(String name);

  /** How many nodes the cluster has, and at least one. */
  int members();

  /** How long it may take to find the holder of this name. */
  Duration patience(String name);

  /**
   * Asks one node which of its processes holds the name. {@code answer} runs on a worker, and is
   * given a test of a process's number, which every number passes if the node cannot say.
   */
  void askForHolder(NodeId node, String name, Consumer<LongPredicate> answer);

  /**
   * The same, but it asks again while the node cannot say. {@code answer} is given nothing if no
   * process there holds the name, or if the stream to that node has ended.
   */
  void findHolderOn(NodeId node, String name, Consumer<Optional<Pid<?>>> answer);

  /**
   * Asks one node whether a running process there holds the name. If one does, it is hurried.
   * {@code answer} runs on a worker.
   */
  void askIfHeldOn(NodeId node, String name, Consumer<Presence> answer);

  /** Whether a process holds the name and may still handle messages, or that cannot be told. */
  CompletableFuture<Boolean> mayBeHeld(String name);

  /**
   * Asks a node that is neither this one nor the {@code holder}'s for a {@link Courier}. {@code
   * answer} runs on a worker.
   */
  void findCourier(Question.Carry carry, NodeId holder, Consumer<Optional<Pid<?>>> answer);

  /** A pid of that node which stands for no process, for what concerns the node as a whole. */
  AnyPid<?> nobodyOn(NodeId node);

  /** The names that a process of this node holds, or is trying to get. */
  List<String> namesOf(Pid<?> local);

  /** Whether a process of this node holds the name. */
  boolean holds(Pid<?> local, String name);
}
