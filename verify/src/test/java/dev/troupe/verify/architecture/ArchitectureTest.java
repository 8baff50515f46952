package dev.troupe.verify.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.lang.module.ModuleDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules that keep the code base in shape. */
class ArchitectureTest {
  private static final List<String> MODULES =
      List.of(
          "process",
          "cluster",
          "state",
          "names",
          "log",
          "topics",
          "node",
          "testkit",
          "tidewire",
          "examples",
          "benchmarks",
          "verify");

  /** How many of them, from the first, have a module descriptor. */
  private static final int LIBRARIES = MODULES.indexOf("tidewire");

  /** Tidewire's demo and benchmark are built apart, and their packages lie under the chat's. */
  private static final List<String> FOLDERS =
      Stream.concat(MODULES.stream(), Stream.of("tidewire-demo", "tidewire-bench")).toList();

  /** What the simulator runs, and so must be able to replay. */
  private static final String[] PROTOCOLS = {
    "dev.troupe.cluster.consensus",
    "dev.troupe.cluster.membership",
    "dev.troupe.cluster.placement",
    "dev.troupe.cluster.protocol",
    "dev.troupe.cluster.stream",
    "dev.troupe.cluster.view",
    "dev.troupe.log.holder",
    "dev.troupe.log.protocol",
    "dev.troupe.log.seat",
    "dev.troupe.log.store",
    "dev.troupe.log.wire",
    "dev.troupe.names.directory",
    "dev.troupe.names.keeping",
    "dev.troupe.names.lock",
    "dev.troupe.names.protocol",
    "dev.troupe.names.wire",
    "dev.troupe.state.crdt",
    "dev.troupe.state.gateway",
    "dev.troupe.state.message",
    "dev.troupe.state.peer",
    "dev.troupe.state.protocol",
    "dev.troupe.state.read",
    "dev.troupe.state.repair",
    "dev.troupe.state.replica",
    "dev.troupe.state.store",
    "dev.troupe.state.write",
    "dev.troupe.cluster.simulation"
  };

  private static final Pattern OUTSIDE_WORLD =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.lang\\.(Strict)?Math\\.random\\(.*",
              "java\\.util\\.UUID\\.randomUUID\\(.*",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\.concurrent\\.(ThreadLocalRandom|Executors|ForkJoinPool)\\..*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout)\\((?!.*Executor).*",
              "java\\.lang\\.Thread\\.(?!onSpinWait).*",
              "java\\.io\\.(File\\w*|RandomAccessFile)\\..*",
              "(java\\.net|java\\.nio\\.file|java\\.nio\\.channels|java\\.security)\\..*",
              "(io\\.netty|org\\.rocksdb)\\..*"));

  /**
   * What runs in simulated processes too. It is concurrent, so it may ask which thread it is on.
   */
  private static final String[] ON_THE_ENGINE = {
    "dev.troupe.process.runtime",
    "dev.troupe.process.spi",
    "dev.troupe.process.supervision",
    "dev.troupe.cluster.remote",
    "dev.troupe.names.route",
    "dev.troupe.names.runtime"
  };

  /**
   * They serve only a real node: its settings, its plain threads, its closing and its full heap.
   */
  private static final Pattern NEVER_SIMULATED =
      Pattern.compile(
          ".*\\.(EngineSettings|WaitDeadline|EngineCore\\.awaitInRealTime|FullHeap|SupervisorEscalation)\\b.*");

  private static final Pattern CANNOT_BE_REPLAYED =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*",
              "java\\.lang\\.Thread\\.(sleep|join|start|of\\w+|<init>)\\(.*",
              "java\\.lang\\.Object\\.wait\\(.*",
              ".*(Random\\.(current|<init>)|Math\\.random)\\(\\)",
              "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|locks\\.LockSupport)\\..*",
              "java\\.util\\.concurrent\\.[\\w.]+\\.(timedWait|sleep|await\\w*|acquire\\w*)\\(.*",
              "java\\.util\\.concurrent\\.\\w*Future\\.(get|join|\\w+Timeout|delayedExecutor)\\(.*"));

  private static final Path SIMULATOR =
      Path.of("../cluster/target/test-classes/dev/troupe/cluster/simulation");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("Test"))
          .importPaths(
              Stream.concat(FOLDERS.stream().map(ArchitectureTest::classesOf), Stream.of(SIMULATOR))
                  .filter(Files::exists)
                  .toList());

  @Test
  void aModuleUsesOnlyThoseBeforeIt() {
    for (int i = 0; i < MODULES.size() - 1; i++) {
      var later = MODULES.subList(i + 1, MODULES.size()).stream().map(ArchitectureTest::packagesOf);
      noClasses()
          .that()
          .resideInAPackage(packagesOf(MODULES.get(i)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(later.toArray(String[]::new))
          .allowEmptyShould(true)
          .check(CLASSES);
    }
  }

  @Test
  void theChatServerUsesNoTestCode() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAPackage(packagesOf("testkit"))
        .check(new ClassFileImporter().importPath(classesOf("tidewire")));
  }

  /**
   * A node makes the engine from its settings. The other exceptions read a mailbox's fields for
   * each delivery.
   */
  @Test
  void theLibraryReachesProcessesThroughTheirSpi() {
    noClasses()
        .that()
        .resideInAnyPackage(
            MODULES.subList(1, LIBRARIES).stream()
                .map(ArchitectureTest::packagesOf)
                .toArray(String[]::new))
        .and()
        .haveNameNotMatching(".*(node.Assembly|node.metrics.Observers|cluster.simulation.*)")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "dev.troupe.process.runtime.(?!(EngineSettings|FanOut|MailboxFit|ReceiverRows)$).*")
        .check(CLASSES);
  }

  /** Whatever it uses would otherwise be in one cycle with a process. */
  @Test
  void nothingInTheRuntimeKnowsTheWholeEngine() {
    noClasses()
        .that()
        .haveNameMatching("dev.troupe.process.runtime.(?!Engine\\b).*")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("dev.troupe.process.runtime.Engine")
        .check(CLASSES);
  }

  @Test
  void packagesFormNoCycle() {
    slices().assignedFrom(new Packages()).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void nothingIsCalledUtil() {
    noClasses()
        .should()
        .resideInAnyPackage("..util..", "..utils..", "..common..", "..misc..")
        .orShould()
        .haveNameMatching(".*(Utils?|Helpers?)")
        .check(CLASSES);
  }

  /** A name in a log, a stack trace or a search then means one thing. */
  @Test
  void noTwoClassesOfTheLibraryHaveTheSameName() {
    var libraries = MODULES.subList(0, LIBRARIES).stream().map(ArchitectureTest::packagesOf);
    List<String> names =
        CLASSES.stream()
            .filter(resideInAnyPackage(libraries.toArray(String[]::new)))
            .filter(type -> !type.getPackageName().contains(".simulation"))
            .filter(type -> type.isTopLevelClass() && !type.getName().endsWith("-info"))
            // Applications use both this and that of topics.
            .filter(type -> !type.getName().equals("dev.troupe.state.Subscription"))
            .map(JavaClass::getSimpleName)
            .toList();

    assertThat(names).contains("Subscription").doesNotHaveDuplicates();
  }

  /** Tidewire and the examples are granted nothing, so they see what any application does. */
  @Test
  void aModuleUsesOnlyWhatIsExportedToIt() throws IOException {
    for (String user : MODULES.subList(0, MODULES.indexOf("examples") + 1)) {
      noClasses()
          .that()
          .resideInAPackage(packagesOf(user))
          .should()
          .dependOnClassesThat(
              resideInAnyPackage("dev.troupe..")
                  .and(DescribedPredicate.not(resideInAnyPackage(packagesOpenTo(user)))))
          .allowEmptyShould(true)
          .check(CLASSES);
    }
  }

  @Test
  void protocolsUseNoClockThreadChanceOrInputAndOutput() {
    List<String> offences =
        CLASSES.stream()
            .filter(resideInAnyPackage(PROTOCOLS))
            // It has a thread for each blocked process, but lets only one run at a time.
            .filter(type -> !type.getName().startsWith("dev.troupe.cluster.simulation.Coroutines"))
            .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
            .filter(call -> OUTSIDE_WORLD.matcher(call.getTarget().getFullName()).matches())
            .map(call -> call.getDescription())
            .toList();

    assertThat(offences).isEmpty();
  }

  @Test
  void whatRunsOnTheEngineUsesItsClockAndBlocksOnlyInItsWaits() {
    List<String> offences =
        CLASSES.stream()
            .filter(resideInAnyPackage(ON_THE_ENGINE))
            .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
            .filter(call -> CANNOT_BE_REPLAYED.matcher(call.getTarget().getFullName()).matches())
            .filter(call -> !NEVER_SIMULATED.matcher(call.getOrigin().getFullName()).matches())
            .map(call -> call.getDescription())
            .toList();

    assertThat(offences).isEmpty();
  }

  /**
   * Loading a class first initializes those of its interfaces that have default methods. If their
   * constants are read from that class, they stay null; from two threads, it can deadlock.
   */
  @Test
  void noInterfaceWithDefaultMethodsTakesAConstantFromItsImplementation() {
    assertThat(CLASSES.stream().filter(ArchitectureTest::isInitializedInACycle)).isEmpty();
  }

  @Test
  void everyPackageSaysWhatItIsFor() throws IOException {
    for (String module : FOLDERS) {
      Path sources = Path.of("..", module, "src/main/java/dev");
      if (Files.exists(sources)) {
        try (var files = Files.walk(sources)) {
          for (Path file : files.filter(path -> path.toString().endsWith(".java")).toList()) {
            assertThat(file.resolveSibling("package-info.java")).exists();
          }
        }
      }
    }
  }

  private static boolean isInitializedInACycle(JavaClass type) {
    boolean hasDefaults =
        type.getMethods().stream()
            .map(method -> method.getModifiers())
            .anyMatch(
                it -> !it.contains(JavaModifier.ABSTRACT) && !it.contains(JavaModifier.STATIC));
    return type.isInterface()
        && hasDefaults
        && type.getStaticInitializer().stream()
            .flatMap(initializer -> initializer.getAccessesFromSelf().stream())
            .anyMatch(access -> type.getAllSubclasses().contains(access.getTargetOwner()));
  }

  private static String[] packagesOpenTo(String user) throws IOException {
    var open = new ArrayList<>(List.of(packagesOf(user)));
    for (String module : MODULES.subList(0, Math.min(MODULES.indexOf(user), LIBRARIES))) {
      try (var bytes = Files.newInputStream(classesOf(module).resolve("module-info.class"))) {
        ModuleDescriptor.read(bytes).exports().stream()
            .filter(it -> !it.isQualified() || it.targets().contains("dev.troupe." + user))
            .forEach(it -> open.add(it.source()));
      }
    }
    return open.toArray(String[]::new);
  }

  private static String packagesOf(String module) {
    return "dev.troupe." + module + "..";
  }

  private static Path classesOf(String module) {
    return Path.of("..", module, "target/classes");
  }
}
