/** The blocks that have left their heads: reading them, bringing them home, and their expiry. */
package dev.troupe.log.blocks;
