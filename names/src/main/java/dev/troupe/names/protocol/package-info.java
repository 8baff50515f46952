/** One node's part in names, as one state machine for a real node or the simulator. */
package dev.troupe.names.protocol;
