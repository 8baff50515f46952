/** What shared state needs to know of an entity that writes. The names module provides it. */
package dev.troupe.state.author;
