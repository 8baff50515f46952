package dev.troupe.tidewire.demo;

import java.net.URI;
import java.util.List;

/** What a node says of itself, several times a second. */
record NodeReport(
    boolean ready,
    URI gateway,
    List<String> reaches,
    List<String> rooms,
    int users,
    int sessions) {}
