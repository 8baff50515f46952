/** Durable delta-CRDTs, their replication, and presence. */
module dev.troupe.state {
  requires transitive dev.troupe.cluster;
  requires org.slf4j;

  exports dev.troupe.state;
}
