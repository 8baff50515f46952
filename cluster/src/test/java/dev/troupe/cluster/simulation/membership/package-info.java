/** Membership in the simulator, and what must hold of the views that nodes use. */
package dev.troupe.cluster.simulation.membership;
