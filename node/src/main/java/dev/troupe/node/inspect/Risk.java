package dev.troupe.node.inspect;

import java.util.List;

/** What declaring some nodes down puts at stake, in words. */
public record Risk(List<String> nodes, List<String> warnings) {}
