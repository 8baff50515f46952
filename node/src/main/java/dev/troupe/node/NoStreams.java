package dev.troupe.node;

import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.stream.Streams;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import java.util.Collection;
import java.util.function.Function;

/** The network of a node on its own, where no stream ever opens. */
record NoStreams(Member self) implements Streams {
  static final Address NOWHERE = new Address("localhost", 0);

  @Override
  public void serve(Channel channel, Function<Stream, Receiver> opened) {}

  @Override
  public void dial(Address address) {}

  @Override
  public void keepOpen(long view, Collection<Member> members) {}
}
