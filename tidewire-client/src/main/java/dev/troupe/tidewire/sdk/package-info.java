/**
 * A client of the chat for Java 17 and Android; see {@link dev.troupe.tidewire.sdk.Tidewire}. It
 * follows the JavaScript client file by file, and passes that one's tests.
 */
package dev.troupe.tidewire.sdk;
