import dev.troupe.node.Telemetry;
import dev.troupe.process.Pid;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Topic;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.observation.Observation;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.samplers.Sampler;

record Words(List<String> items) {}

/** A record with 2 or 1,000 words: off, with timers, outside any trace, and within one. No span is exported. */
void main(String[] arguments) throws Exception {
  String mode = arguments[0];
  var sampler = mode.equals("sampled") ? Sampler.alwaysOn() : Sampler.alwaysOff();
  var registry = Telemetry.registryOf(SdkTracerProvider.builder().setSampler(sampler).build().get("n"));
  var echoes =
      new Echoes(builder -> {
        builder.messages(Words.class).set("metrics.timers", String.valueOf(mode.equals("timers")));
        if (!mode.equals("off") && !mode.equals("timers")) {
          builder.observations(registry);
        }
      });
  echoes.nodes.forEach(node -> node.metrics().bindTo(new SimpleMeterRegistry()));
  Consumer<Runnable> around =
      mode.endsWith("sampled") ? it -> Observation.createNotStarted("root", registry).observe(it) : Runnable::run;
  var small = new Words(List.of("word 0", "word 1"));
  var large = new Words(IntStream.range(0, 1_000).mapToObj(i -> "word " + i).toList());
  echoes.finish(
      "Record, " + mode,
      echoes.localSend(small, around),
      echoes.localSend(large, around),
      echoes.remoteCall(small, around),
      echoes.remoteCall(large, around),
      publish(echoes, 10_000, around));
}

double publish(Echoes echoes, int subscribers, Consumer<Runnable> around) {
  Topic<String> topic = echoes.nodes.stream().map(node -> node.topics("news", String.class)).toList().getFirst().get("a");
  topic.publish("first").join();
  var all = new Semaphore(0);
  var heard = new AtomicLong();
  for (int i = 0; i < subscribers; i++) {
    Pid<Event<String>> subscriber =
        echoes.nodes.getFirst().spawn((_, _) -> {
          if (heard.incrementAndGet() % subscribers == 0) {
            all.release();
          }
        });
    topic.subscribe(subscriber, From.now(), Function.identity());
  }
  all.acquireUninterruptibly();
  return Echoes.median(() -> {
    around.accept(() -> topic.publish("hello"));
    all.acquireUninterruptibly();
  });
}
