/** A node's part in the groups that it sits in: it promises, stores, and merges before it votes. */
package dev.troupe.log.seat;
