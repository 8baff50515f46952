package dev.troupe.tidewire.conversion;

/** Which formats have written a cluster's memberships. Those before 8 kept no span of a removal. */
enum Origin {
  ONLY_8,

  /** Format 7, and then 8. A client that has been away since before both may lack a stay. */
  EARLIER_THEN_8,

  /** Any client that is away may lack a stay, also after a room's last span. */
  ONLY_EARLIER
}
