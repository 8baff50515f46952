/** Messages, links and monitors between nodes, and who those nodes are. */
// Open, since messages are read and made by reflection, and its protocols have their own.
open module dev.troupe.cluster {
  requires transitive dev.troupe.process;
  requires io.netty.buffer;
  requires io.netty.codec;
  requires io.netty.common;
  requires io.netty.handler;
  requires io.netty.transport;
  requires io.netty.transport.classes.epoll;
  requires io.netty.transport.unix.common;
  requires jdk.management;
  requires org.bouncycastle.pkix;
  requires org.bouncycastle.provider;
  requires microraft;
  requires org.slf4j;

  exports dev.troupe.cluster;
  exports dev.troupe.cluster.text;
  exports dev.troupe.cluster.view;
  exports dev.troupe.cluster.remote to
      dev.troupe.topics,
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
  exports dev.troupe.cluster.codec to
      dev.troupe.log,
      dev.troupe.topics,
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
  exports dev.troupe.cluster.membership to
      dev.troupe.node;
  exports dev.troupe.cluster.protocol to
      dev.troupe.log,
      dev.troupe.topics,
      dev.troupe.state,
      dev.troupe.names,
      dev.troupe.node;
  exports dev.troupe.cluster.host to
      dev.troupe.state,
      dev.troupe.node;
  exports dev.troupe.cluster.security to
      dev.troupe.node;
  exports dev.troupe.cluster.stream to
      dev.troupe.topics,
      dev.troupe.node;
  exports dev.troupe.cluster.transport to
      dev.troupe.node;
}
