/** Processes and supervisors on one node. */
module dev.troupe.process {
  requires transitive org.jspecify;
  requires org.slf4j;
  requires jdk.jfr;
  requires jdk.management;
  requires static org.junit.jupiter.api;

  uses dev.troupe.process.MessageCodec;

  exports dev.troupe.process;
  exports dev.troupe.process.supervision;
  exports dev.troupe.process.testing;
  exports dev.troupe.process.index to
      dev.troupe.topics,
      dev.troupe.state;
  exports dev.troupe.process.message to
      dev.troupe.log,
      dev.troupe.topics,
      dev.troupe.cluster,
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
  exports dev.troupe.process.runtime to
      dev.troupe.topics,
      dev.troupe.cluster,
      dev.troupe.node;
  exports dev.troupe.process.schedule to
      dev.troupe.log,
      dev.troupe.topics,
      dev.troupe.cluster,
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
  exports dev.troupe.process.spi to
      dev.troupe.log,
      dev.troupe.topics,
      dev.troupe.cluster,
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
  exports dev.troupe.process.time to
      dev.troupe.log,
      dev.troupe.topics,
      dev.troupe.cluster,
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
}
