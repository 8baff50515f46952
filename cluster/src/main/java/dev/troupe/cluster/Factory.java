package dev.troupe.cluster;

/**
 * Names a kind of process that other nodes can start, since code does not travel. Share one
 * constant between {@link Cluster#define} and {@link Cluster#start}, which both register its types.
 *
 * @param argument the type of the message that a new process is made from
 * @param messages the type of the messages that it accepts
 */
public record Factory<A, M>(String name, Class<A> argument, Class<M> messages) {}
