package dev.troupe.topics.wire;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Streams;
import dev.troupe.process.NodeId;
import dev.troupe.process.runtime.Engine;
import dev.troupe.topics.Key;
import dev.troupe.topics.Update;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** This node's open links. Thread-safe. */
public final class Links {
  private final Engine engine;
  private final Codec codec;
  private final Map<NodeId, Link> byNode = new ConcurrentHashMap<>();

  public Links(Engine engine, Codec codec) {
    this.engine = engine;
    this.codec = codec.register(TopicMessage.class, Key.class, Update.class);
  }

  /** Takes the topics' channel. Call it before the node goes on the network. */
  public void serve(Streams streams, Link.Listener listener) {
    byNode.put(engine.id(), new LocalLink(engine, listener));
    streams.serve(
        Channel.TOPICS,
        stream -> {
          var link =
              new StreamLink(
                  stream, engine, codec, listener, ended -> byNode.remove(ended.node(), ended));
          byNode.put(link.node(), link);
          return link;
        });
  }

  /** Null if that start of the node is out of reach. */
  public @Nullable Link to(NodeId node) {
    return byNode.get(node);
  }

  /** The nodes within reach, this one included, in the order of their names. */
  public List<NodeId> nodes() {
    return byNode.keySet().stream().sorted(Comparator.comparing(NodeId::name)).toList();
  }
}
