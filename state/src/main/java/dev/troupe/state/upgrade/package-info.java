/** Converts the store of a data folder in format 2 or 3, before its node starts. */
package dev.troupe.state.upgrade;
