/** The public API on a real node: it joins the protocol to processes, futures and shared state. */
package dev.troupe.names.runtime;
