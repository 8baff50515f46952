/**
 * Coverage-guided fuzzing of the three places where bytes from outside enter a node: the cluster's
 * port, the admin port and the chat's WebSocket. Jazzer makes the inputs. Each {@link
 * dev.troupe.verify.fuzz.Port} feeds one to the real code, and throws if that did harm.
 */
package dev.troupe.verify.fuzz;
