/**
 * How far each user has read, and its rooms in the order of their last posts. Nothing here is on
 * the path of a post or of a sign-in.
 */
package dev.troupe.tidewire.conversation;
