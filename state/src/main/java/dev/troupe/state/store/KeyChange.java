package dev.troupe.state.store;

import dev.troupe.state.crdt.Row;
import java.util.List;

/** The rows that came and went under a watched key. A row may be in both lists: it has gone. */
public record KeyChange(String key, List<Row> added, List<Row> removed) {}
