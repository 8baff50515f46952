/** What the nodes say to each other about names. */
package dev.troupe.names.wire;
