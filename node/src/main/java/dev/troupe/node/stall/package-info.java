/** Notices when one of a node's own threads stands still, and says why. */
package dev.troupe.node.stall;
