/** What owners and relays say to each other, and the links that carry it. */
package dev.troupe.topics.wire;
