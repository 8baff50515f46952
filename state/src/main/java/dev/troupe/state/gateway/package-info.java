/** The way from any thread into the protocol, and back out through futures and messages. */
package dev.troupe.state.gateway;
