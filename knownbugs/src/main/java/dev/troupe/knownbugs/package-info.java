/** Lets the build pass while a test shows a bug that is still open. Only tests depend on it. */
package dev.troupe.knownbugs;
