import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import dev.troupe.spring.TroupeAutoConfiguration;
import java.time.Duration;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.support.GenericApplicationContext;

/** Starts and closes an application without the starter, or with it and so many entity beans. */
@EnableAutoConfiguration
public class Starter {
  @SuppressWarnings("unchecked")
  public static void main(String[] arguments) {
    Thread.currentThread().setContextClassLoader(Starter.class.getClassLoader());
    int kinds = arguments[0].equals("none") ? 0 : Integer.parseInt(arguments[0]);
    var application = new SpringApplication(Starter.class);
    application.addInitializers((GenericApplicationContext context) -> {
      for (int i = 0; i < kinds; i++) {
        String kind = "kind" + i;
        context.registerBean(kind, KeepAlive.class, () ->
            context.getBean(Node.class).<Echoes.Echo>keepAlive(kind, _ -> (_, it) -> it.replyTo().send(it.value())));
      }
    });
    long began = System.nanoTime();
    var context = application.run("--spring.autoconfigure.exclude=" + (kinds == 0 ? TroupeAutoConfiguration.class.getName() : ""));
    long ready = System.nanoTime();
    for (int i = 0; i < kinds; i++) {
      KeepAlive<Echoes.Echo> kind = context.getBean("kind" + i, KeepAlive.class);
      if (!kind.get("a").<Object>call(replyTo -> new Echoes.Echo("hi", replyTo), Duration.ofMinutes(1)).equals("hi")) {
        throw new AssertionError("The echo differs");
      }
    }
    long called = System.nanoTime();
    context.close();
    System.out.printf("| Spring Boot, entity beans: %s | %.0f | %.0f | %.0f |%n",
        arguments[0], (ready - began) / 1e6, (called - ready) / 1e6, (System.nanoTime() - called) / 1e6);
  }
}
