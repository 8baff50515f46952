/** What both sides of the protocol know about the other nodes, and how they send to them. */
package dev.troupe.state.peer;
