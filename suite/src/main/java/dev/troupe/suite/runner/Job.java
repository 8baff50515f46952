package dev.troupe.suite.runner;

import java.util.List;

/**
 * The tests that one JVM runs.
 *
 * @param name that of the class without {@code dev.troupe.}, and {@code #method} if it runs apart
 * @param methods the names of those to run
 */
record Job(Project module, String name, String className, List<String> methods, int cores) {}
