/** Joins the log's protocol to kept processes. */
package dev.troupe.log.runtime;
