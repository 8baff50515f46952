package dev.troupe.cluster.codec;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.message.Flaw;
import dev.troupe.process.spi.AnyPid;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The encoding of pids. Those of one node share one {@link NodeId}, as far as a cache allows. */
final class PidFormat {
  private static final int CACHE_BITS = 12;

  private record Named(NodeId id, byte[] name) {}

  private final @Nullable PidMapping mapping;

  /** Threads race on the slots, harmlessly: an entry is immutable, and is checked before use. */
  private final @Nullable Named[] cache;

  PidFormat(@Nullable PidMapping mapping) {
    this.mapping = mapping;
    this.cache = new Named[mapping == null ? 0 : 1 << CACHE_BITS];
  }

  void write(Output out, Pid<?> pid) {
    if (mapping == null) {
      throw new Flaw("is a pid, which has no meaning here");
    }
    NodeId node = pid.node();
    Named named = cache[slot(node.incarnation())];
    if (named == null || !named.id.equals(node)) {
      named = remember(node);
    }
    if (pid instanceof AnyPid<?> any && any.process() != any) {
      out.writeByte(ValueKind.REPLY_PID).writeLong(any.process().number());
    } else {
      out.writeByte(ValueKind.PID);
    }
    out.writeLong(node.incarnation()).writeLong(pid.number());
    out.writeVarint(named.name.length).write(named.name, 0, named.name.length);
  }

  Pid<?> read(int kind, Input in) {
    if (mapping == null) {
      throw new DecodeException("Found a pid, which has no meaning here");
    }
    long caller = kind == ValueKind.REPLY_PID ? in.readLong() : 0;
    long incarnation = in.readLong();
    long number = in.readLong();
    int length = in.readCount();
    int start = in.advance(length);
    Named named = cache[slot(incarnation)];
    if (named == null
        || named.id.incarnation() != incarnation
        || !Arrays.equals(named.name, 0, named.name.length, in.array(), start, start + length)) {
      String name = new String(in.array(), start, length, StandardCharsets.UTF_8);
      named = remember(new NodeId(name, incarnation));
    }
    return kind == ValueKind.REPLY_PID
        ? mapping.resolveReply(named.id, number, caller)
        : mapping.resolve(named.id, number);
  }

  private Named remember(NodeId node) {
    Named named = new Named(node, node.name().getBytes(StandardCharsets.UTF_8));
    cache[slot(node.incarnation())] = named;
    return named;
  }

  private static int slot(long incarnation) {
    return (int) (incarnation * 0x9E37_79B9_7F4A_7C15L >>> (Long.SIZE - CACHE_BITS));
  }
}
