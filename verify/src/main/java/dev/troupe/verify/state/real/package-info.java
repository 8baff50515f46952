/**
 * Shared state on real nodes: small in the test suite, and at full size in {@code bin/verify
 * state}.
 */
package dev.troupe.verify.state.real;
