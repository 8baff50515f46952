/**
 * The deployment's changes of memberships, and each room's list of members. {@link
 * dev.troupe.tidewire.membership} writes the records that decide them.
 */
package dev.troupe.tidewire.chat.member;
