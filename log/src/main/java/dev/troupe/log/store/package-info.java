/**
 * One node's heads, promises and blocks on disk. One thread decides on each change of a head and
 * syncs it to the journal. Others seal the changes into rows later, and serve all reads.
 */
package dev.troupe.log.store;
