/** What the holder of a name does: it opens the name's log, and commits to it. */
package dev.troupe.log.holder;
