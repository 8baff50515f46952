/**
 * The types of the public API: what each one writes, and what it makes of the rows that it reads.
 */
package dev.troupe.state.handle;
