/** A whole node: what an application depends on. */
module dev.troupe.node {
  requires transitive dev.troupe.process;
  requires transitive dev.troupe.cluster;
  requires transitive dev.troupe.state;
  requires transitive dev.troupe.names;
  requires org.slf4j;

  exports dev.troupe.node;
}
