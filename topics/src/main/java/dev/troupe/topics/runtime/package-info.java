/** Puts a node's topics together, behind the public interfaces. */
package dev.troupe.topics.runtime;
