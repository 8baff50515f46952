/** How one node ends all that a user has begun on it, so that the user can be erased. */
package dev.troupe.tidewire.chat.closure;
