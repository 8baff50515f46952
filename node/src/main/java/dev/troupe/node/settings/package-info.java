/** A node's settings: what there are, where they come from, and which values make sense. */
package dev.troupe.node.settings;
