/** A fenced log for each name, and the saved state of kept processes. */
// Open, since messages are read and made by reflection.
open module dev.troupe.log {
  requires transitive dev.troupe.process;
  requires transitive dev.troupe.names;
  requires dev.troupe.cluster;
  requires dev.troupe.state;
  requires org.slf4j;

  exports dev.troupe.log;
  exports dev.troupe.log.protocol to
      dev.troupe.node;
  exports dev.troupe.log.store to
      dev.troupe.node;
  exports dev.troupe.log.runtime to
      dev.troupe.node,
      dev.troupe.topics;
  exports dev.troupe.log.wire to
      dev.troupe.topics;
}
