/** This module's timeouts, as far as they depend on others, and the paces that its parts share. */
package dev.troupe.log.time;
