/** What the cluster agrees on: its members, and which of them answer for each shard. */
package dev.troupe.cluster.view;
