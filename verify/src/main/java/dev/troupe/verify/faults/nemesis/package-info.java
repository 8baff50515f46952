/** Draws faults from a seed and inflicts them on real nodes, in storms with calms between them. */
package dev.troupe.verify.faults.nemesis;
