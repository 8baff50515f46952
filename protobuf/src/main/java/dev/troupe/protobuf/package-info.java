/**
 * Protocol buffers as messages. Having this on the class path is all that it takes.
 *
 * <p>Generated messages and enums, and {@code ByteString}, are allowed. A type is identified by its
 * full name in the {@code .proto} file. A message may nest 300 levels deep, and an extension must
 * be declared in the message's file, or in one that it imports.
 */
package dev.troupe.protobuf;
