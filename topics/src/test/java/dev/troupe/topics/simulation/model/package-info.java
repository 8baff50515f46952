/** Exhaustive searches of the model of topics, {@code models/topics.pml}, with Spin. */
package dev.troupe.topics.simulation.model;
