package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Change;
import dev.troupe.tidewire.ledger.Entry.Hold;
import dev.troupe.tidewire.ledger.Entry.Outage;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Probe;
import dev.troupe.tidewire.ledger.Entry.Stray;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The entries of all nodes under one key. */
final class History {
  final List<Post> posts = new ArrayList<>();
  final List<Stretch> stretches = new ArrayList<>();
  final List<Outage> outages = new ArrayList<>();
  final List<Stray> strays = new ArrayList<>();
  final List<Hold> holds = new ArrayList<>();
  final List<Probe> probes = new ArrayList<>();
  final Map<Integer, List<Change>> changesByUser = new HashMap<>();

  void add(Entry entry) {
    switch (entry) {
      case Post post -> posts.add(post);
      case Stretch stretch -> stretches.add(stretch);
      case Outage outage -> outages.add(outage);
      case Stray stray -> strays.add(stray);
      case Hold hold -> holds.add(hold);
      case Probe probe -> probes.add(probe);
      case Change change ->
          changesByUser.computeIfAbsent(change.user(), _ -> new ArrayList<>()).add(change);
    }
  }

  List<Change> changes(int user) {
    return changesByUser.getOrDefault(user, List.of());
  }
}
