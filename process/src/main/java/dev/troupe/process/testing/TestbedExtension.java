package dev.troupe.process.testing;

import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives each JUnit test a fresh {@link Testbed} with virtual time, and closes it afterwards. A
 * test, its constructor and its {@code @BeforeEach} methods may ask for it, and for any number of
 * {@link Probe}s on it.
 *
 * {@snippet :
 * @ExtendWith(TestbedExtension.class)
 * class SessionTest {
 *   @Test
 *   void endsAfterAnIdleHour(Testbed testbed, Probe<String> watcher) {
 *     var session = testbed.start(new Session());
 *     watcher.monitor(session);
 *     testbed.advance(Duration.ofHours(1));
 *     assertEquals(Reason.NORMAL, watcher.expectDown(session));
 *   }
 * }
 * }
 */
public final class TestbedExtension implements ParameterResolver {
  private static final ExtensionContext.Namespace NAMESPACE =
      ExtensionContext.Namespace.create(TestbedExtension.class);

  /** For JUnit. */
  public TestbedExtension() {}

  @Override
  public ExtensionContextScope getTestInstantiationExtensionContextScope(ExtensionContext root) {
    return ExtensionContextScope.TEST_METHOD;
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    Class<?> type = parameter.getParameter().getType();
    return type == Testbed.class || type == Probe.class;
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    if (context.getTestMethod().isEmpty()) {
      throw new ParameterResolutionException(
          "A testbed belongs to one test. To share one, keep Testbed.withVirtualTime() in a field.");
    }
    // JUnit closes what is in the store when the test ends.
    Testbed testbed =
        context
            .getStore(NAMESPACE)
            .computeIfAbsent(Testbed.class, _ -> Testbed.withVirtualTime(), Testbed.class);
    return parameter.getParameter().getType() == Probe.class ? testbed.probe() : testbed;
  }
}
