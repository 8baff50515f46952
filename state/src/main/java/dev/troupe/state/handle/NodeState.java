package dev.troupe.state.handle;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.cluster.codec.TypeNames;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.Kind;
import dev.troupe.state.Page;
import dev.troupe.state.Presence;
import dev.troupe.state.ProcessGroup;
import dev.troupe.state.State;
import dev.troupe.state.StateMetrics;
import dev.troupe.state.Write;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.write.Mutation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One node's {@link State}. */
public final class NodeState implements State {
  private final Gateway gateway;
  private final Codec codec;
  private final Spellings spellings;
  private final @Nullable String replica;
  private final boolean isTroupesOwn;
  private final Map<ValueLocation, Audience<?>> audiences;
  private final Map<Kind<?, ?>, Root> roots = new ConcurrentHashMap<>();

  private record Root(Bytes place, boolean isOfRecords) {}

  /** Values are encoded by {@code codec}, with which their classes are registered on first use. */
  public NodeState(Gateway gateway, Codec codec) {
    this(gateway, codec, new Spellings(gateway, codec), null, false, new ConcurrentHashMap<>());
  }

  private NodeState(
      Gateway gateway,
      Codec codec,
      Spellings spellings,
      @Nullable String replica,
      boolean isTroupesOwn,
      Map<ValueLocation, Audience<?>> audiences) {
    this.gateway = gateway;
    this.codec = codec;
    this.spellings = spellings;
    this.replica = replica;
    this.isTroupesOwn = isTroupesOwn;
    this.audiences = audiences;
  }

  /** This state, in which the {@linkplain #RESERVED_PREFIX reserved} keys may be used too. */
  public State withReservedKeys() {
    return new NodeState(gateway, codec, spellings, replica, true, audiences);
  }

  @Override
  @SuppressWarnings("unchecked") // A kind's handle is its H.
  public <H> H at(String key, Kind<H, ?> kind) {
    Root root = roots.computeIfAbsent(kind, this::root);
    return (H) SharedHandle.of(kind, location(key, root.place, root.isOfRecords));
  }

  @Override
  public <T> Presence<T> presence(String key, Class<T> metadata) {
    return new PresenceHandle<>(
        location(key, Places.root("presence<" + stored(metadata) + ">"), false), metadata);
  }

  @Override
  public <M> ProcessGroup<M> group(String key, Class<M> messages) {
    return new GroupHandle<>(
        location(key, Places.root("group<" + stored(messages) + ">"), false), audiences);
  }

  @Override
  public Write delete(String key) {
    return gateway.write(
        new Mutation.Remove(
            usable(key), Bytes.EMPTY, OmittedFields.NONE, false, Bytes.EMPTY, null, !isTroupesOwn));
  }

  @Override
  public CompletableFuture<Page<String>> keys(String prefix, String after, int limit) {
    ValueLocation.requirePositive(limit);
    return gateway.list(
        prefix.isEmpty() ? prefix : checked(prefix),
        after.isEmpty() ? after : checked(after),
        limit,
        replica);
  }

  @Override
  public List<String> homes(String key) {
    View view = gateway.protocol().view();
    return view.groups().isEmpty() ? List.of() : List.copyOf(view.group(view.shardOf(key)).homes());
  }

  @Override
  public State replica(String name) {
    return new NodeState(gateway, codec, spellings, name, isTroupesOwn, audiences);
  }

  @Override
  public boolean isConverging() {
    return gateway.protocol().reach().isConverging();
  }

  @Override
  public boolean isRepairing() {
    return gateway.protocol().isRepairing();
  }

  @Override
  public Set<String> formerHolders() {
    return gateway.protocol().formerHolders();
  }

  @Override
  public CompletableFuture<Set<NodeId>> disksInTheWay() {
    return gateway.disksInTheWay();
  }

  @Override
  public StateMetrics metrics() {
    return gateway.metrics();
  }

  private ValueLocation location(String key, Bytes root, boolean isOfRecords) {
    return new ValueLocation(
        gateway,
        codec,
        spellings,
        replica,
        usable(key),
        root,
        OmittedFields.NONE,
        null,
        isOfRecords);
  }

  private Root root(Kind<?, ?> kind) {
    String type = type(kind);
    spellings.onUsed(kind, type);
    return new Root(Places.root(type), !isTroupesOwn && KeyCode.withValuesOf(kind).mayChange());
  }

  private String type(Kind<?, ?> kind) {
    return switch (kind) {
      case Kind.OfSet<?> set -> "set<" + stored(set.element()) + ">";
      case Kind.OfMap<?, ?, ?> map -> "map<" + stored(map.keys()) + "," + type(map.values()) + ">";
      case Kind.OfCounter _ -> "counter";
      case Kind.OfRegister<?> register -> "register<" + stored(register.value()) + ">";
      case Kind.OfFlag _ -> "flag";
    };
  }

  private String stored(Class<?> type) {
    if (type.isPrimitive()) {
      throw new IllegalArgumentException(
          "Use the class that boxes " + type + ", such as Long.class");
    }
    codec.register(type);
    return TypeNames.simpleNameOf(type);
  }

  private String usable(String key) {
    if (key.startsWith(RESERVED_PREFIX) && !isTroupesOwn) {
      throw new IllegalArgumentException(
          "'%s' is reserved: Troupe keeps its own records under '%s'. Choose another key"
              .formatted(key, RESERVED_PREFIX));
    }
    return checked(key);
  }

  private static String checked(String key) {
    byte[] text = key.getBytes(UTF_8);
    if (text.length == 0 || text.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "A key takes 1 to %d bytes, not %d".formatted(MAX_KEY_BYTES, text.length));
    }
    // Half a surrogate pair is stored as '?', so two such keys would become one.
    if (key.indexOf('\0') >= 0 || !key.equals(new String(text, UTF_8))) {
      throw new IllegalArgumentException("A key must be well-formed text without a NUL");
    }
    return key;
  }
}
