package dev.troupe.cluster.placement;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;

/** A member, and the seats that it holds so far in a round. */
final class Seatholder {
  final String name;
  final int zone;
  final boolean live;
  final boolean staying;
  final boolean gone;
  final boolean declared;
  final boolean sick;
  private int homes;
  private int spares;
  private int asStandIn;

  Seatholder(String name, int zone, View view, Conditions conditions) {
    this.name = name;
    this.zone = zone;
    live = conditions.isLive(name);
    staying = conditions.isStaying(view, name);
    gone = conditions.isGone(name);
    declared = conditions.declared().contains(name);
    sick = conditions.sick().contains(name);
  }

  /** Whether it is gone for its silence alone. */
  boolean mayReturn() {
    return gone && !declared;
  }

  /** How many seats it has of the kind at that position: homes cost disk, the others little. */
  int load(int position) {
    return position < Group.HOMES ? homes : spares;
  }

  /** The same, less the homes that it has in place of another node. */
  int ownLoad(int position) {
    return position < Group.HOMES ? homes - asStandIn : spares;
  }

  void addLoad(int position, boolean isStandIn, int amount) {
    asStandIn += isStandIn ? amount : 0;
    if (position < Group.HOMES) {
      homes += amount;
    } else {
      spares += amount;
    }
  }

  /** Breaks ties differently in each shard, so that a node's repair is shared by many. */
  int luck(int shard) {
    long mixed = (name.hashCode() * 0x9e3779b97f4a7c15L + shard) * 0xbf58476d1ce4e5b9L;
    return (int) (((mixed ^ (mixed >>> 31)) * 0x94d049bb133111ebL) >>> 40);
  }
}
