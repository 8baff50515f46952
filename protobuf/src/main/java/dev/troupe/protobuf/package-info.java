/** Protocol buffers as messages. Having this on the class path is all that it takes. */
package dev.troupe.protobuf;
