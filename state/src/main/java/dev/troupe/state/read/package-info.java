/** A node as a user of state: it reads from replicas, and mirrors what is subscribed to. */
package dev.troupe.state.read;
