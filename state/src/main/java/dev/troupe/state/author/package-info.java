/** What shared state and the names module need of each other, for entities. */
package dev.troupe.state.author;
