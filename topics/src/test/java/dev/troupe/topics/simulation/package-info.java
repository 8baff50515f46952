/**
 * Topics on simulated whole nodes. {@link dev.troupe.topics.simulation.TopicsScenario} runs them
 * under random faults, and {@link dev.troupe.topics.simulation.TopicCluster} is the fixture for
 * stories. Both use only the public API, and hold every event and receipt to the promises.
 */
package dev.troupe.topics.simulation;
