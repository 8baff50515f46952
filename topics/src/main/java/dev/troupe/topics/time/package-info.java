/** This module's timeouts, as far as they depend on others. */
package dev.troupe.topics.time;
