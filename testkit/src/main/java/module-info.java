/** Clusters of real nodes on one machine, for tests. */
module dev.troupe.testkit {
  requires transitive dev.troupe.process;

  exports dev.troupe.testkit.cluster;
}
