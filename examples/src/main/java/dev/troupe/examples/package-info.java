/** Small programs, each complete in one file. Run them with {@code bin/example}. */
package dev.troupe.examples;
