/** Names with one holder, and processes that the cluster keeps alive. */
module dev.troupe.names {
  requires transitive dev.troupe.process;
  requires dev.troupe.cluster;
  requires org.slf4j;

  exports dev.troupe.names;
}
