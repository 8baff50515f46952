/**
 * The clients of a fault run, on the public API and over WebSocket. They record and never judge,
 * and need no orders, so they work the same on one machine and on many.
 */
package dev.troupe.verify.faults.load;
