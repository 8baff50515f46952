/** The reader's rules, without any I/O. */
package dev.troupe.topics.reader;
