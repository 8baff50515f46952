/**
 * The retained messages. Their bytes lie outside the heap, in rings that all topics share, and each
 * topic has one flat array that points into those. So the collector has next to nothing to copy.
 */
package dev.troupe.topics.log;
