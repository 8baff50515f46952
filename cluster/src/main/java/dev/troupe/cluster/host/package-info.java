/** Where protocols run in a real node: a thread each, over streams and files. */
package dev.troupe.cluster.host;
