/** Guards for a Netty HTTP port that anybody can reach, such as the admin endpoint. */
package dev.troupe.node.http;
