package dev.troupe.suite.runner;

import static java.util.stream.Collectors.joining;
import static org.junit.platform.commons.support.HierarchyTraversalMode.TOP_DOWN;

import dev.troupe.suite.Cores;
import dev.troupe.suite.Deadlines;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.platform.commons.annotation.Testable;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.ModifierSupport;
import org.junit.platform.commons.support.ReflectionSupport;

/** Finds the tests that were asked for, and divides them into jobs. */
final class Selection {
  private final List<String> patterns;
  private final Set<String> unmatched;
  private final boolean deadlines;
  private final int cores;

  /**
   * @param patterns each {@code CLASS} or {@code CLASS#METHOD}, where {@code *} is any text and the
   *     class may have the end of its package before it; none means all tests
   * @param deadlines takes only the tests with {@link Deadlines}, and gives each all the cores
   */
  Selection(List<String> patterns, boolean deadlines, int cores) {
    this.patterns = patterns.isEmpty() ? List.of("*") : patterns;
    this.unmatched = new LinkedHashSet<>(patterns);
    this.deadlines = deadlines;
    this.cores = cores;
  }

  List<Job> jobsOf(Project module) throws IOException, ClassNotFoundException {
    var urls = new ArrayList<URL>();
    for (Path path : module.classPath()) {
      urls.add(path.toUri().toURL());
    }
    var jobs = new ArrayList<Job>();
    try (var loader = new URLClassLoader(urls.toArray(URL[]::new))) {
      for (String name : module.testClasses()) {
        Class<?> type = loader.loadClass(name);
        if (ModifierSupport.isNotAbstract(type)) {
          jobs.addAll(jobsOf(module, type));
        }
      }
    }
    return jobs;
  }

  List<Job> jobsOf(Project module, Class<?> type) {
    String name = type.getName().replaceFirst("^dev\\.troupe\\.", "");
    var jobs = new ArrayList<Job>();
    var together = new ArrayList<String>();
    for (Method method : testsOf(type).filter(it -> isWanted(type, it)).toList()) {
      Cores own = method.getAnnotation(Cores.class);
      if (own == null) {
        together.add(method.getName());
      } else {
        String apart = name + "#" + method.getName();
        jobs.add(
            new Job(
                module, apart, type.getName(), List.of(method.getName()), granted(own.value())));
      }
    }
    if (!together.isEmpty()) {
      Cores declared = type.getAnnotation(Cores.class);
      int needed = declared == null ? module.cores() : declared.value();
      jobs.add(new Job(module, name, type.getName(), together, granted(needed)));
    }
    return jobs;
  }

  /** The patterns that no test has fitted so far. */
  Set<String> unmatched() {
    return unmatched;
  }

  private int granted(int needed) {
    return deadlines ? cores : Math.min(needed, cores);
  }

  private static Stream<Method> testsOf(Class<?> type) {
    return Stream.concat(
        AnnotationSupport.findAnnotatedMethods(type, Testable.class, TOP_DOWN).stream(),
        ReflectionSupport.streamNestedClasses(type, ModifierSupport::isNotStatic)
            .flatMap(Selection::testsOf));
  }

  private boolean isWanted(Class<?> type, Method method) {
    if (deadlines
        && !type.isAnnotationPresent(Deadlines.class)
        && !method.isAnnotationPresent(Deadlines.class)) {
      return false;
    }
    String test = type.getName() + "#" + method.getName();
    List<String> fitting = patterns.stream().filter(it -> test.matches(expression(it))).toList();
    fitting.forEach(unmatched::remove);
    return !fitting.isEmpty();
  }

  private static String expression(String pattern) {
    String whole = pattern.contains("#") ? pattern : pattern + "#*";
    return Stream.of(whole.split("\\*", -1))
        .map(Pattern::quote)
        .collect(joining("[^#]*", "(.*\\.)?", ""));
  }
}
