package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.state.Kind;
import dev.troupe.state.Shared;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.SharedFlag;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.simulation.Model.Leaf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

/** Each type, alone and in maps of maps, through the public API and against the {@link Model}. */
@SuppressWarnings("unchecked")
class TypesTest {
  private static final String KEY = "key";

  enum Verb {
    WRITE,
    REMOVE,
    /** Of a map's entry, or with a cut of 0 the whole key. */
    CUT
  }

  record Operation(Verb verb, List<Integer> path, int number, int cut, int node) {}

  private int tags;

  @Provide
  Arbitrary<List<Operation>> operations() {
    Arbitrary<Integer> small = Arbitraries.integers().between(0, 2);
    return Combinators.combine(
            Arbitraries.of(Verb.WRITE, Verb.WRITE, Verb.WRITE, Verb.REMOVE, Verb.CUT),
            Arbitraries.integers().between(0, 1).list().ofSize(2),
            Arbitraries.integers().between(-2, 2),
            small,
            small)
        .as(Operation::new)
        .list()
        .ofMaxSize(25);
  }

  @Property(tries = 120)
  void writesFromAnyNodeOneAfterTheOtherActAsOnOneCopy(
      @ForAll Leaf leaf,
      @ForAll @IntRange(max = 2) int depth,
      @ForAll("operations") List<Operation> operations) {
    var story = new Story(operations.size(), 5);
    var model = new Model(leaf, depth, new HashSet<>());
    Supplier<Object> told = subscribe(story.on(4), model);
    for (Operation operation : operations) {
      story.await(apply(story, story.simulation.machine(operation.node), model, operation));
      assertThat(story.await(whole(story.on(3), model).read())).isEqualTo(model.value());
    }
    story.pass(100);
    assertThat(told.get()).isEqualTo(model.value());
  }

  @Property(tries = 120)
  void oneNodesWritesKeepTheirOrderWithoutWaiting(
      @ForAll Leaf leaf,
      @ForAll @IntRange(max = 2) int depth,
      @ForAll("operations") List<Operation> operations) {
    var story = new Story(operations.size(), 5);
    var model = new Model(leaf, depth, new HashSet<>());
    Machine writer = story.simulation.machine(0);

    story.await(Clients.all(operations.stream().map(o -> apply(story, writer, model, o)).toList()));

    assertThat(story.await(whole(story.on(1), model).read())).isEqualTo(model.value());
  }

  @Property(tries = 120)
  void writesOnBothSidesOfACutMergeWithinThreeSeconds(
      @ForAll Leaf leaf,
      @ForAll @IntRange(max = 2) int depth,
      @ForAll("operations") List<Operation> before,
      @ForAll("operations") List<Operation> onOneSide,
      @ForAll("operations") List<Operation> onTheOther) {
    var story = new Story(before.size(), 6);
    List<Machine> homes = story.homes(KEY);
    List<Machine> others = story.others(KEY);
    List<Machine> one = List.of(homes.get(0), others.get(0), others.get(1));
    List<Machine> other = List.of(homes.get(1), homes.get(2), others.get(2));
    var base = new Model(leaf, depth, new HashSet<>());
    List<Supplier<Object>> told =
        story.simulation.machines().stream().map(m -> subscribe(story.on(m), base)).toList();
    play(story, one, base, before);

    var cut = story.isolate(one);
    Model left = play(story, one, base.copy(), onOneSide);
    Model right = play(story, other, base.copy(), onTheOther);
    story.pass(4_000);
    cut.heal();
    story.pass(3_000);

    Object merged = base.merge(left, right).value();
    told.forEach(subscriber -> assertThat(subscriber.get()).isEqualTo(merged));
    for (Machine home : homes) {
      assertThat(story.await(whole(story.on(0).replica(home.name()), base).read()))
          .isEqualTo(merged);
    }
  }

  private Model play(Story story, List<Machine> side, Model model, List<Operation> operations) {
    operations.forEach(o -> story.await(apply(story, side.get(o.node), model, o)));
    return model;
  }

  private Write apply(Story story, Machine machine, Model model, Operation operation) {
    State state = story.on(machine);
    List<Integer> path = operation.path.subList(0, model.depth());
    int number = operation.number;
    if (operation.verb == Verb.CUT) {
      List<Integer> prefix = path.subList(0, Math.min(operation.cut, path.size()));
      model.clear(prefix);
      return prefix.isEmpty()
          ? state.delete(KEY)
          : ((SharedMap<Integer, ?, ?>) at(state, model, prefix.subList(0, prefix.size() - 1)))
              .remove(prefix.getLast());
    }
    boolean writes = operation.verb == Verb.WRITE;
    if (writes) {
      model.write(path, number, tags++);
    } else if (model.leaf() == Leaf.SET) {
      model.removeElement(path, number);
    } else {
      model.clear(path);
    }
    return switch (at(state, model, path)) {
      case SharedSet<?> any when writes -> ((SharedSet<Integer>) any).add(number);
      case SharedSet<?> any -> ((SharedSet<Integer>) any).remove(number);
      case SharedRegister<?> any ->
          writes ? ((SharedRegister<Integer>) any).set(number) : any.clear();
      case SharedCounter counter -> writes ? counter.add(number) : counter.reset();
      case SharedFlag flag -> writes ? flag.enable() : flag.disable();
      default -> throw new AssertionError();
    };
  }

  private static Object at(State state, Model model, List<Integer> path) {
    Object handle = whole(state, model);
    for (int key : path) {
      handle = ((SharedMap<Integer, ?, ?>) handle).at(key);
    }
    return handle;
  }

  private static Shared<Object, Object> whole(State state, Model model) {
    Kind<?, ?> kind =
        switch (model.leaf()) {
          case SET -> Kind.set(Integer.class);
          case COUNTER -> Kind.counter();
          case REGISTER -> Kind.register(Integer.class);
          case FLAG -> Kind.flag();
        };
    for (int level = 0; level < model.depth(); level++) {
      kind = Kind.map(Integer.class, kind);
    }
    return (Shared<Object, Object>) state.at(KEY, kind);
  }

  /** Folds what a subscriber is told into a value. */
  private static Supplier<Object> subscribe(State state, Model model) {
    var set = new HashSet<Object>();
    var map = new HashMap<Object, Object>();
    var value = new AtomicReference<Object>("no snapshot");
    whole(state, model)
        .subscribe(
            change -> {
              switch (change) {
                case SharedSet.Change<?>(var _, var added, var removed) -> {
                  set.removeAll(removed);
                  set.addAll(added);
                  value.set(set);
                }
                case SharedMap.Change<?, ?>(var _, var updated, var removed) -> {
                  map.keySet().removeAll(removed);
                  map.putAll(updated);
                  value.set(map);
                }
                default -> value.set(change);
              }
            });
    return value::get;
  }
}
