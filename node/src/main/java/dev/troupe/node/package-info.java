/** What an application starts: a {@link dev.troupe.node.Node}. */
package dev.troupe.node;
