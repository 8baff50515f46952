/** Names and kept processes on real nodes, while those fail. */
package dev.troupe.verify.names.drills;
