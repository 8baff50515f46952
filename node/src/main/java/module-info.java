/** A whole node: what an application depends on. */
// Open, since its messages, its JSON and its command line are all read by reflection.
open module dev.troupe.node {
  requires transitive dev.troupe.process;
  requires transitive dev.troupe.cluster;
  requires transitive dev.troupe.state;
  requires transitive dev.troupe.names;
  requires transitive dev.troupe.log;
  requires transitive dev.troupe.topics;
  requires transitive io.netty.transport;
  requires transitive micrometer.core;
  requires transitive micrometer.observation;
  requires info.picocli;
  requires io.netty.buffer;
  requires io.netty.codec;
  requires transitive io.netty.codec.http;
  requires io.netty.common;
  requires java.management;
  requires jdk.jfr;
  requires jdk.management;
  requires micrometer.registry.prometheus;
  requires org.slf4j;
  requires tools.jackson.databind;

  exports dev.troupe.node;
  exports dev.troupe.node.http;
  exports dev.troupe.node.picture;
}
