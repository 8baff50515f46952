/**
 * The half of the check that runs afterwards: it sets what posters were told against what sessions
 * saw, room by room, and asks of every signal what explains it. It reads nothing but ledgers.
 */
package dev.troupe.tidewire.audit;
