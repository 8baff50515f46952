/**
 * Answers an operator's questions about a running node. It looks from outside: no process gets a
 * message, and nothing is recorded on the way of one.
 */
package dev.troupe.node.inspect;
