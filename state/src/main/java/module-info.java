/** Durable delta-CRDTs, their replication, and presence. */
// Open, since messages are read and made by reflection, and its protocols have their own.
open module dev.troupe.state {
  requires transitive dev.troupe.cluster;
  requires java.management;
  requires org.slf4j;
  requires rocksdbjni;

  exports dev.troupe.state;
  exports dev.troupe.state.author to
      dev.troupe.log,
      dev.troupe.names,
      dev.troupe.node;
  exports dev.troupe.state.disk to
      dev.troupe.log;
  exports dev.troupe.state.service to
      dev.troupe.node;
  exports dev.troupe.state.upgrade to
      dev.troupe.node;
}
