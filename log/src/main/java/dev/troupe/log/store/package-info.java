/** One node's heads and promises on disk, with one sync for all names. */
package dev.troupe.log.store;
