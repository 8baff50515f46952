/** Floods the ports of real nodes, as a stranger without a certificate or a token could. */
package dev.troupe.verify.flood;
