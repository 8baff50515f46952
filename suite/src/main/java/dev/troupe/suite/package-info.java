/** What a test tells {@code bin/test} about itself. Only tests depend on it. */
package dev.troupe.suite;
