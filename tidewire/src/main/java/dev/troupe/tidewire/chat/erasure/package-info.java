/** Carries out erasures: one entity for each, and the steps that it takes. */
package dev.troupe.tidewire.chat.erasure;
