/** The log's protocol on one node: its seats and its holders, put together. */
package dev.troupe.log.protocol;
