/**
 * What a node's clients saw, on disk. A ledger has an entry for each post and for each unbroken
 * stretch of deliveries, but none for a single delivery. It can be read up to wherever a kill cut
 * it off.
 */
package dev.troupe.tidewire.ledger;
