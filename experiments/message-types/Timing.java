import com.google.protobuf.FieldMask;
import dev.troupe.cluster.view.Address;
import dev.troupe.kotlin.Basket;
import dev.troupe.names.Kept;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;

record Items(List<String> items) {}

record Take(Object value, boolean save, Pid<Boolean> reply) {}

static final Duration PATIENCE = Duration.ofMinutes(1);

/** The median call with a list of strings as a record, a protobuf message and a data class. */
void main() throws Exception {
  var plans =
      IntStream.range(0, 3)
          .mapToObj(
              i ->
                  new ClusterFolder.Plan(
                      "n" + i, new Address("127.0.0.1", 7400 + i), "z", Path.of("data")))
          .toList();
  var cluster = ClusterFolder.init(Files.createTempDirectory("timing"), plans);
  var nodes =
      plans.stream()
          .map(
              plan ->
                  Node.fromFile(cluster.configuration(plan.name()))
                      .messages(Take.class, Items.class, FieldMask.class, Basket.class)
                      .start())
          .toList();
  var takers =
      nodes.stream()
          .map(
              node ->
                  node.<Take, Object>keepSaved(
                          "taker",
                          Object.class,
                          "",
                          saved ->
                              (self, take) -> {
                                if (take.save()) {
                                  self.onComplete(
                                      saved.save(take.value()), _ -> take.reply().send(true));
                                } else {
                                  take.reply().send(true);
                                }
                              })
                      .get("one"))
          .toList();
  nodes.forEach(node -> node.awaitReady(PATIENCE));
  takers.get(0).start().join();
  while (!takers.get(0).moveTo("n0").join()) {
    Thread.sleep(100);
  }
  for (int round = 0; round < 4; round++) {
    for (int count : List.of(3, 10_000)) {
      var texts = IntStream.range(0, count).mapToObj(i -> "an item of number " + i).toList();
      List<Supplier<Object>> kinds =
          List.of(
              () -> new Items(texts),
              () -> FieldMask.newBuilder().addAllPaths(texts).build(),
              () -> new Basket(texts));
      for (var kind : kinds) {
        IO.println(
            "round %d, %d strings, %s: local %.1f us, remote %.1f us, saved %.1f us"
                .formatted(
                    round,
                    count,
                    kind.get().getClass().getSimpleName(),
                    median(takers.get(0), kind, false),
                    median(takers.get(1), kind, false),
                    median(takers.get(0), kind, true)));
      }
    }
  }
  nodes.forEach(Node::close);
}

double median(Kept<Take> taker, Supplier<Object> kind, boolean save) {
  var nanos = new ArrayList<Long>();
  for (long end = System.nanoTime() + 600_000_000; System.nanoTime() < end; ) {
    Object value = kind.get(); // A fresh one, since protobuf remembers a message's size.
    long began = System.nanoTime();
    taker.<Boolean>call(reply -> new Take(value, save, reply), PATIENCE);
    nanos.add(System.nanoTime() - began);
  }
  Collections.sort(nanos);
  return nanos.get(nanos.size() / 2) / 1e3;
}
