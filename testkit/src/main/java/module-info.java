/** Probes, virtual time and local clusters, for testing processes. */
module dev.troupe.testkit {
  requires transitive dev.troupe.process;
  requires static org.junit.jupiter.api;

  exports dev.troupe.testkit;
  exports dev.troupe.testkit.cluster;
}
