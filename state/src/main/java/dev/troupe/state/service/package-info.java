/** Starts shared state on a node. */
package dev.troupe.state.service;
