/** What every part of the protocol has at hand: the clock, the view, and questions to peers. */
package dev.troupe.names.rpc;
