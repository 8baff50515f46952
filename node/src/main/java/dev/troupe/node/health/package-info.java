/** How a node finds that its disk or link is bad, and gets leave to rest. */
package dev.troupe.node.health;
