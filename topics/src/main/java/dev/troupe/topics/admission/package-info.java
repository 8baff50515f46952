/** Refusing work by how long work is waiting: the rule, and a node's door. */
package dev.troupe.topics.admission;
