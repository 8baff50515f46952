/** Clusters of real nodes on one machine, for tests. */
module dev.troupe.testkit {
  requires transitive dev.troupe.process;
  requires static dev.troupe.node;
  requires static org.junit.jupiter.api;

  exports dev.troupe.testkit.cluster;
}
