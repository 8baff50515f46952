/** Names with one holder, and processes that the cluster keeps alive. */
module dev.troupe.names {
  requires transitive dev.troupe.process;
  requires dev.troupe.cluster;
  requires dev.troupe.state;
  requires jdk.jfr;
  requires org.slf4j;

  exports dev.troupe.names;
  exports dev.troupe.names.runtime to
      dev.troupe.node;
}
