/** Shared state in the simulator. */
package dev.troupe.verify.state;
