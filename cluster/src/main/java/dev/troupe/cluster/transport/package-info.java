/** Real sockets under the stream protocol: Netty on one thread for each node, with mutual TLS. */
package dev.troupe.cluster.transport;
