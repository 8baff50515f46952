package dev.troupe.cluster.membership;

/** How far one start of a node has come. Only a node that was preparing to leave goes back. */
public enum Stage {
  /** It knows of no cluster, and will found one once enough nodes are there. */
  FOUNDING,
  /** It has not yet seen itself in a view. */
  JOINING,
  /** It is in the view. */
  MEMBER,
  /** It is in the view and wants to give up its seats, but must not be removed yet. */
  PREPARING_TO_LEAVE,
  /** It is in the view, and wants to give up its seats. */
  LEAVING,
  /** It was removed while out of reach, and is passing on what it stores. */
  HANDING_OVER,
  /** It has done so, and is telling the leader. */
  HANDED_OVER,
  /** It has left or was removed. Only a new start can join again. */
  OUT
}
