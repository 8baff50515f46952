/** What the seats store of each name, and what holders and seats say to each other. */
package dev.troupe.log.wire;
