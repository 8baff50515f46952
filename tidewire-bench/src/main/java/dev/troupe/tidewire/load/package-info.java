/**
 * One node of a benchmark: the chat service, and the clients that a workload puts on this node.
 * Once the nodes have agreed when to start, each follows the workload by its own clock. Start at
 * {@link dev.troupe.tidewire.load.LoadedNode}.
 */
package dev.troupe.tidewire.load;
