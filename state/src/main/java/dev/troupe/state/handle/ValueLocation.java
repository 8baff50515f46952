package dev.troupe.state.handle;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.state.Agreed;
import dev.troupe.state.Page;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.PresenceOwner;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.read.MirrorSubject;
import dev.troupe.state.read.Scan;
import dev.troupe.state.read.Transition;
import dev.troupe.state.store.Slice;
import dev.troupe.state.write.Mutation;
import dev.troupe.state.write.SpellingSearch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a handle's value lives.
 *
 * @param replica the only node to read from, if any
 * @param omitted the fields that the segments of the place have left out
 * @param stem the part of the place above its first segment that another version may {@linkplain
 *     Spellings spell} in another way, if it has such a segment
 * @param isOfRecords see {@link Mutation#isOfRecords}
 */
record ValueLocation(
    Gateway gateway,
    Codec codec,
    Spellings spellings,
    @Nullable String replica,
    String key,
    Bytes place,
    OmittedFields omitted,
    @Nullable Bytes stem,
    boolean isOfRecords) {
  /** The location of a set's element or a map's entry. */
  ValueLocation child(Object segment) {
    Bytes below = Places.child(place, codec.encodeStoredKey(segment));
    return Spellings.mayDiffer(segment.getClass())
        ? new ValueLocation(
            gateway,
            codec,
            spellings,
            replica,
            key,
            below,
            omitted.and(codec.omittedFrom(segment)),
            stem == null ? place : stem,
            isOfRecords)
        : at(below);
  }

  /** The place of the rows that this version writes here. */
  Bytes written() {
    return Omissions.below(place, omitted);
  }

  /**
   * The same rows. It throws if a field that an element or key above one has left out would be read
   * as another value.
   */
  List<Row> checked(List<Row> rows) {
    for (Row row : rows) {
      OmittedFields left = Omissions.of(row);
      if (left.isEmpty() || !left.equals(omitted)) {
        codec.check(left, () -> Places.segments(Omissions.leafOf(row.place())));
      }
    }
    return rows;
  }

  /**
   * Those of the rows stored here that are of this value, {@linkplain Spellings#spelledOut spelled
   * out}.
   */
  List<Row> ownAmong(List<Row> rows) {
    return codec.maySpellOut()
        ? spelledOut(rows).stream().filter(row -> Places.isWithin(row.place(), place)).toList()
        : rows;
  }

  /** The same for the rows of some differences. */
  List<Difference> ownOf(List<Difference> differences) {
    return stem == null || !codec.maySpellOut()
        ? differences
        : differences.stream()
            .map(it -> new Difference(it.place(), ownAmong(it.before()), ownAmong(it.after())))
            .filter(it -> !it.before().isEmpty() || !it.after().isEmpty())
            .toList();
  }

  private List<Row> spelledOut(List<Row> rows) {
    try {
      return rows.stream().map(spellings::spelledOut).toList();
    } catch (DecodeException unreadable) {
      throw explained(unreadable);
    }
  }

  MirrorSubject subject() {
    return new MirrorSubject(key, place, replica);
  }

  /** The place, if anything can be there. Questions travel in batches, which must fit a frame. */
  Bytes readable() {
    if (place.length() > State.MAX_ELEMENT_BYTES) {
      throw new IllegalArgumentException(
          "An element asked for in '%s' takes %d bytes, and the limit is %d"
              .formatted(key, place.length(), State.MAX_ELEMENT_BYTES));
    }
    return place;
  }

  ValueLocation at(Bytes other) {
    return new ValueLocation(
        gateway, codec, spellings, replica, key, other, omitted, stem, isOfRecords);
  }

  /** The element or map key that a place below this one lies under. */
  <T> T segment(Bytes below, Class<T> type) {
    try {
      return codec.decodeKey(Places.segment(below, place.length()), type);
    } catch (DecodeException unreadable) {
      throw explained(unreadable);
    }
  }

  /** What a register holds. */
  <T> T decode(byte[] value, Class<T> type) {
    try {
      return codec.decodeStored(value, type);
    } catch (DecodeException unreadable) {
      throw explained(unreadable);
    }
  }

  private RuntimeException explained(DecodeException unreadable) {
    return unreadable.unregisteredType().isPresent()
        ? WrongTypeException.unregisteredIn(key)
        : unreadable;
  }

  /** The children under which anything changed. */
  Set<Bytes> changedChildren(Transition transition) {
    var children = new LinkedHashSet<Bytes>(4);
    for (Bytes below : transition.changedPlaces()) {
      children.add(Places.childToward(below, place.length()));
    }
    return children;
  }

  /** The process of an ephemeral row. */
  Pid<?> owner(Row row) {
    PresenceOwner presenceOwner = PresenceOwner.of(row);
    return gateway.processes().pid(presenceOwner.node(), presenceOwner.number());
  }

  Bytes encode(Object value) {
    return codec.encodeStored(value);
  }

  /** Adds a row at each of some locations, which are this one or its children. */
  Write add(List<ValueLocation> leaves) {
    var places = new ArrayList<Bytes>(leaves.size());
    int longest = 0;
    Mutation.Records records = null;
    for (ValueLocation leaf : leaves) {
      places.add(leaf.written());
      longest = Math.max(longest, places.getLast().length());
      records = records != null ? records : leaf.records();
    }
    return write(new Mutation.Add(key, places, records, isOfRecords), longest);
  }

  /** Adds to the counter that is here. */
  Write increment(long amount) {
    return write(new Mutation.Increment(key, written(), amount, records()));
  }

  private Mutation.@Nullable Records records() {
    return stem != null && spellings.mayHaveMoved(stem) ? new Mutation.Records(stem, codec) : null;
  }

  /** Writes at this place. */
  Write write(Mutation mutation) {
    return write(mutation, place.length());
  }

  /** Sets the register that is here. See {@link Mutation.Replace}. */
  Write replace(Bytes value, @Nullable Codec carrier, boolean mayErase) {
    return write(
        new Mutation.Replace(
            key, written(), value, carrier, searchSpellings(mayErase), isOfRecords));
  }

  Write remove(boolean isLeaf) {
    return write(
        new Mutation.Remove(
            key, place, omitted, isLeaf, Bytes.EMPTY, searchSpellings(false), isOfRecords));
  }

  private Write write(Mutation mutation, int placeBytes) {
    return placeBytes > State.MAX_ELEMENT_BYTES
        ? gateway.tooLarge(mutation, "an element written", placeBytes, State.MAX_ELEMENT_BYTES)
        : gateway.write(mutation);
  }

  private @Nullable SpellingSearch searchSpellings(boolean mayErase) {
    if (stem == null) {
      return null;
    }
    var collection = new MirrorSubject(key, stem, null);
    return new SpellingSearch(
        (rows, scopes) -> spellings.toReplace(place, collection, rows, scopes),
        (spelling, left) ->
            mayErase ? List.of() : spellings.unknownIdentity(spelling, left, collection),
        spelling ->
            codec.maySpellOut() && Places.segments(spelling).stream().anyMatch(codec::maySpellOut));
  }

  /** Has a subscriber warned of other spellings of this place, until the result is run. */
  Runnable lookOutFor(Lookouts.Listener listener) {
    return spellings
        .lookouts()
        .add(place, new MirrorSubject(key, requireNonNull(stem), replica), listener);
  }

  /** The other places at which this value is stored, or was not long ago. */
  private CompletableFuture<List<Bytes>> otherSpellings() {
    return stem == null
        ? completedFuture(List.of())
        : spellings.othersOf(readable(), new MirrorSubject(key, stem, replica));
  }

  /** Reads up to {@code limit} rows from here, and as many from each other spelling. */
  <T> CompletableFuture<T> read(int limit, Function<List<Row>, T> toValue) {
    return stem == null
        ? gateway.read(
            new Scan(key, readable(), Bytes.EMPTY, limit),
            replica,
            slice -> toValue.apply(ownAmong(checked(slice.rows()))))
        : readSpellings(new TreeSet<>(Set.of(readable())), limit).thenApply(toValue);
  }

  /**
   * A {@code set} may move the value to a later spelling. So they are read in order, and only then
   * does a search tell whether those were all.
   */
  private CompletableFuture<List<Row>> readSpellings(SortedSet<Bytes> known, int limit) {
    return readInOrder(known, limit)
        .thenCompose(
            rows ->
                otherSpellings()
                    .thenCompose(
                        others ->
                            known.addAll(others)
                                ? readSpellings(known, limit)
                                : completedFuture(rows)));
  }

  private CompletableFuture<List<Row>> readInOrder(Collection<Bytes> places, int limit) {
    CompletableFuture<List<Row>> all = completedFuture(new ArrayList<>());
    for (Bytes each : places) {
      all =
          all.thenCompose(
              rows ->
                  readAt(each, limit)
                      .thenApply(
                          more -> {
                            rows.addAll(more);
                            return rows;
                          }));
    }
    return all;
  }

  /** This value's rows in one spelling. It reads past the limit if it has found only another's. */
  private CompletableFuture<List<Row>> readAt(Bytes spelling, int limit) {
    var collection = new MirrorSubject(key, requireNonNull(stem), null);
    return gateway
        .read(
            new Scan(key, spelling, Bytes.EMPTY, limit),
            replica,
            slice -> {
              List<Row> own = inAnySpelling(slice.rows(), collection);
              return own.isEmpty() && slice.hasMore() && limit < Integer.MAX_VALUE
                  ? readAt(spelling, Integer.MAX_VALUE)
                  : completedFuture(own);
            })
        .thenCompose(rows -> rows);
  }

  /** See {@link Scan#counting}. Only for a place that has no other spellings. */
  Scan counting(int places) {
    requirePositive(places);
    return Scan.counting(key, readable(), places);
  }

  /** See {@link dev.troupe.state.Shared#readAgreed}. */
  <T> CompletableFuture<Agreed<T>> readAgreed(Function<List<Row>, T> toValue) {
    var own =
        new AgreedRead<>(
            gateway,
            Scan.all(key, readable()),
            slice -> toValue.apply(ownAmong(checked(slice.rows()))));
    return stem == null ? own.start() : own.start().thenCompose(it -> confirm(own, it, toValue));
  }

  /**
   * What was agreed at this place stands if no home has another spelling. If one has, or that is
   * less sure than the agreement, the homes must agree on a scan of the whole collection.
   */
  private <T> CompletableFuture<Agreed<T>> confirm(
      AgreedRead<T> own, Agreed<T> agreed, Function<List<Row>, T> toValue) {
    var collection = new MirrorSubject(key, requireNonNull(stem), null);
    Function<Slice, T> ofAll = slice -> toValue.apply(inAnySpelling(slice.rows(), collection));
    return spellings
        .observe(place, collection)
        .thenCompose(
            found ->
                found.othersOf(place).isEmpty()
                        && (!agreed.byAllHomes() || own.restsOnlyOn(found.homes()))
                    ? completedFuture(agreed)
                    : new AgreedRead<>(gateway, Scan.all(key, collection.scope()), ofAll).start());
  }

  private List<Row> inAnySpelling(List<Row> stored, MirrorSubject collection) {
    var level = Spellings.Level.of(place, collection);
    var isOwn = new HashMap<>(Map.of(place, true));
    List<Row> own =
        stored.stream()
            .filter(
                row ->
                    isOwn.computeIfAbsent(
                        spellings.meant(row, level),
                        meant -> spellings.respell(meant, collection).equals(place)))
            .toList();
    return spelledOut(checked(own)).stream()
        .map(row -> Spellings.moved(row, level.above(row.place()), place))
        .toList();
  }

  /** Those of some rows that lie within another spelling of this place, as if they lay here. */
  Stream<Row> moved(List<Row> rows, Bytes spelling) {
    return rows.stream()
        .filter(row -> Places.isWithin(row.place(), spelling))
        .map(row -> Spellings.moved(row, spelling, place));
  }

  /** A child's place as this version spells it. */
  Bytes respell(Bytes child) {
    return spellings.respell(child, subject());
  }

  /** Whether there is any row here. */
  CompletableFuture<Boolean> exists() {
    return stem == null
        ? read(1, rows -> !rows.isEmpty())
        : readAt(readable(), 1)
            .thenCompose(
                own -> own.isEmpty() ? read(1, rows -> !rows.isEmpty()) : completedFuture(true));
  }

  /** The segments of the first children; of those that follow {@code after}, if it is given. */
  <T> CompletableFuture<Page<T>> page(Class<T> type, @Nullable T after, int limit) {
    requirePositive(limit);
    Bytes from = after == null ? Bytes.EMPTY : Places.after(child(after).readable());
    var scan = new Scan(key, readable(), from, limit);
    CompletableFuture<Boolean> skipsNothing =
        after == null ? completedFuture(true) : hasOwnPlace(child(after));
    return otherSpellings()
        .thenCompose(others -> readInOrder(others, 1))
        .thenCombine(skipsNothing, (others, isAlone) -> others.isEmpty() && isAlone)
        .thenCompose(
            isInOrder ->
                isInOrder
                    ? gateway.read(scan, replica, slice -> page(type, slice, limit, after == null))
                    : CompletableFuture.failedFuture(hasOtherSpellings("read in pages")));
  }

  /** Whether no other element or entry is stored at a child's place. */
  private CompletableFuture<Boolean> hasOwnPlace(ValueLocation child) {
    return codec.maySpellOut(Places.segment(child.place, place.length()))
        ? gateway.read(
            Scan.all(key, child.place),
            replica,
            slice -> child.ownAmong(slice.rows()).size() == slice.rows().size())
        : completedFuture(true);
  }

  private List<Bytes> childOfEach(List<Row> rows) {
    return rows.stream().map(row -> Places.childToward(row.place(), place.length())).toList();
  }

  /** The next page starts after this version's bytes, which says nothing about any others. */
  private <T> Page<T> page(Class<T> type, Slice slice, int limit, boolean isFirst) {
    List<Bytes> meant = childOfEach(ownAmong(checked(slice.rows())));
    List<Bytes> all = meant.stream().distinct().toList();
    List<Bytes> children = all.subList(0, Math.min(limit, all.size()));
    boolean hasMore = slice.hasMore() || all.size() > limit;
    List<T> segments = children.stream().map(child -> segment(child, type)).toList();
    if (meant.equals(childOfEach(slice.rows()))
        && (!Spellings.mayDiffer(type)
            || children.stream().allMatch(child -> respell(child).equals(child)))) {
      return new Page<>(segments, hasMore);
    } else if (isFirst && !hasMore) {
      return new Page<>(segments.stream().distinct().toList(), false);
    }
    throw hasOtherSpellings("read in pages");
  }

  IllegalStateException hasOtherSpellings(String cannotBe) {
    return new IllegalStateException(
        ("This part of '%s' cannot be %s, as a version whose record has other fields has stored"
                + " some of it. Read it whole, and remove and write those elements or entries again")
            .formatted(key, cannotBe));
  }

  static void requirePositive(int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("A page needs a limit of at least 1, not " + limit);
    }
  }

  <P extends Pid<?>> P requireLocal(P process) {
    if (!process.node().equals(gateway.processes().node())) {
      throw new IllegalArgumentException(
          process + " is on another node. Make this call on the node of the process");
    }
    return process;
  }
}
