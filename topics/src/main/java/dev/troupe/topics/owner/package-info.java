/**
 * The topics that this node owns. A topic belongs to the hold on its entity's name, so it outlives
 * the entity's crashes and passivation. Its owner knows the subscribing nodes, and none of their
 * subscribers.
 *
 * <p>Invariant: at most one node appends to an epoch. A node that gives up a name seals the log
 * first, and hands it over at most once. The next owner asks for it only if the name's lock says
 * that nobody has held the name in between. Otherwise it begins a new epoch.
 */
package dev.troupe.topics.owner;
