/** A whole node: what an application depends on. */
module dev.troupe.node {
  requires transitive dev.troupe.process;
  requires transitive dev.troupe.cluster;
  requires transitive dev.troupe.state;
  requires transitive dev.troupe.names;
  requires info.picocli;
  requires org.slf4j;

  exports dev.troupe.node;

  opens dev.troupe.node.command to
      info.picocli;
}
