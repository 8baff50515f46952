/** A whole node: what an application depends on. */
module dev.troupe.node {
  requires transitive dev.troupe.process;
  requires transitive dev.troupe.cluster;
  requires transitive dev.troupe.state;
  requires transitive dev.troupe.names;
  requires transitive micrometer.core;
  requires info.picocli;
  requires jdk.httpserver;
  requires jdk.jfr;
  requires micrometer.registry.prometheus;
  requires org.slf4j;
  requires tools.jackson.databind;

  exports dev.troupe.node;
  exports dev.troupe.node.picture;

  opens dev.troupe.node.admin to
      dev.troupe.cluster;
  opens dev.troupe.node.inspect to
      tools.jackson.databind;
  opens dev.troupe.node.command to
      info.picocli;
}
