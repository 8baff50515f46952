/** Messages, links and monitors between nodes, and who those nodes are. */
module dev.troupe.cluster {
  requires transitive dev.troupe.process;
  requires org.slf4j;

  exports dev.troupe.cluster.view;
  exports dev.troupe.cluster.codec to
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
  exports dev.troupe.cluster.protocol to
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
}
