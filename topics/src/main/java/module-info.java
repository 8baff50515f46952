/** Topics: messages that reach every subscriber once and in order, or with a gap. */
// Open, since messages are read and made by reflection.
open module dev.troupe.topics {
  requires transitive dev.troupe.process;
  requires transitive dev.troupe.names;
  requires transitive dev.troupe.log;
  requires dev.troupe.cluster;
  requires org.slf4j;

  exports dev.troupe.topics;
  exports dev.troupe.topics.owner to
      dev.troupe.node;
  exports dev.troupe.topics.runtime to
      dev.troupe.node;
  exports dev.troupe.topics.submit to
      dev.troupe.node;
}
