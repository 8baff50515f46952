/** What the nodes say to each other about shared state. */
package dev.troupe.state.message;
