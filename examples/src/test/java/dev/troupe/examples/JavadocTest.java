package dev.troupe.examples;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.ModifiersTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePath;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.lang.model.element.Modifier;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;

/**
 * The compiler checks that Javadoc is well formed. It could also demand some, but then it demands a
 * tag for every parameter, which mostly repeats the name.
 */
class JavadocTest {
  private static final Pattern EXPORT_TO_ALL = Pattern.compile("exports ([\\w.]+);");

  private final List<String> undocumented = new ArrayList<>();

  @Test
  void allThatApplicationsCanSeeIsDocumented() throws IOException {
    var compiler = ToolProvider.getSystemJavaCompiler();
    try (var files = compiler.getStandardFileManager(null, null, null)) {
      var sources = files.getJavaFileObjectsFromPaths(exportedSources());
      var task = (JavacTask) compiler.getTask(null, files, null, null, null, sources);
      for (var unit : task.parse()) {
        for (Tree type : unit.getTypeDecls()) {
          check(
              Trees.instance(task),
              new TreePath(new TreePath(unit), type),
              String.valueOf(unit.getPackageName()),
              false);
        }
      }
    }

    assertThat(undocumented).isEmpty();
  }

  private void check(Trees trees, TreePath path, String owner, boolean inInterface) {
    Tree tree = path.getLeaf();
    String name =
        switch (tree) {
          case ClassTree it when isNew(it.getModifiers(), inInterface) -> "." + it.getSimpleName();
          case MethodTree it when isNew(it.getModifiers(), inInterface) -> "#" + it.getName();
          case VariableTree it when isNew(it.getModifiers(), inInterface) -> "#" + it.getName();
          default -> "";
        };
    if (name.isEmpty()) {
      return;
    }
    if (trees.getDocComment(path) == null) {
      undocumented.add(owner + name);
    }
    if (tree instanceof ClassTree type) {
      for (Tree member : type.getMembers()) {
        check(
            trees, new TreePath(path, member), owner + name, type.getKind() == Tree.Kind.INTERFACE);
      }
    }
  }

  /** Whether it adds to the API: it can be seen, and inherits no description. */
  private static boolean isNew(ModifiersTree modifiers, boolean inInterface) {
    Set<Modifier> flags = modifiers.getFlags();
    boolean visible =
        flags.contains(Modifier.PUBLIC)
            || flags.contains(Modifier.PROTECTED)
            || (inInterface && !flags.contains(Modifier.PRIVATE));
    return visible && !modifiers.getAnnotations().toString().contains("@Override");
  }

  private static List<Path> exportedSources() {
    Set<Path> folders =
        Repository.files("module-info.java").stream()
            .flatMap(
                module ->
                    EXPORT_TO_ALL
                        .matcher(Repository.read(module))
                        .results()
                        .map(it -> module.resolveSibling(it.group(1).replace('.', '/'))))
            .collect(toSet());
    assertThat(folders).isNotEmpty();
    return Repository.files(".java").stream()
        .filter(it -> folders.contains(requireNonNull(it.getParent())))
        .toList();
  }
}
