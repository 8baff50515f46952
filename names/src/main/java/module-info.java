/** Names with one holder, and processes that the cluster keeps alive. */
// Open, since messages are read and made by reflection, and its protocols have their own.
open module dev.troupe.names {
  requires transitive dev.troupe.process;
  requires transitive dev.troupe.cluster;
  requires dev.troupe.state;
  requires jdk.jfr;
  requires org.slf4j;

  exports dev.troupe.names;
  exports dev.troupe.names.resource to
      dev.troupe.log,
      dev.troupe.topics,
      dev.troupe.node;
  exports dev.troupe.names.runtime to
      dev.troupe.node;
}
