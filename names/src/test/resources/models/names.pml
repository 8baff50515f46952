/*
 * One name, two nodes that want it, and four replicas, one of which restarts, in a group that
 * changes twice: {0,1,2}, {0,1,2,3}, {1,2,3}. It follows the package dev.troupe.names.lock.
 *
 * A start that has no seat in its first view is a new replica, as 3 is here.
 *
 * Invariant: the two nodes never both have a valid hold.
 *
 * There is no clock. When a replica has "waited a term", the holders no longer count the renewals
 * that it made before; that is all that 2.5 s against 3 s provides. Otherwise the model takes the
 * worst case, which keeps it small: every lease is renewed whenever it can be, a renewal counts
 * until a replica has waited it out, and a release arrives at once. A late claim is the same as one
 * sent late, so only the answers to claims travel. Sets of replicas are bit masks.
 *
 * With -DNAMESAKE, 3 is instead a new start of 2, which runs on. View 1 gives 3 the seat, as an
 * unconfirmed member, and view 2 confirms it.
 *
 * With -DPREVIOUS, holders sign their grants, and a winner works out who held the name last, as in
 * Signatures. A second invariant: it is never wrong. A release that is lost is the same as an expiry,
 * and a late signature is the same as a prompt or a lost one.
 * The groups here are never too many changes apart; SignatureStoriesTest plays that case.
 *
 * With -DHAND_OVER, node 0 may release the name to node 1, for which its replicas reserve it. A
 * reservation may end at any time. With -DPREVIOUS too, the hand-over is signed. A third invariant:
 * if node 1 finds that it was handed the name, nobody has won since that hand-over.
 *
 * With -DSLOW_ANSWERS the group never changes; without, answers arrive at once. Both together
 * would take too long for every build. Each -DWITHOUT_... removes one rule, and must break the
 * invariant.
 */
#define REPLICAS 4
#define VIEWS 3
#define NOBODY 2
#define RESERVED 3
#define HEIR 1

#ifdef NAMESAKE
#define GROUP(v) (v == 0 -> 7 : 11)
#elif defined WITHOUT_SINGLE_STEPS
#define GROUP(v) (v == 0 -> 7 : 14)
#else
#define GROUP(v) (v == 0 -> 7 : (v == 1 -> 15 : 14))
#endif

#define BIT(r) (1 << (r))
#define HAS(set, r) ((set) & BIT(r))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_MAJORITY(set, v) (2 * SIZE((set) & GROUP(v)) > SIZE(GROUP(v)))

byte newest;             /* the view that membership has agreed on */
byte settled;            /* replicas that have reported it as settled */
bool restarted;

/* Replicas. */
byte known[REPLICAS];    /* each one's view */
byte owner[REPLICAS] = NOBODY;
byte waking;             /* restarted, and waiting out the leases of the last start */

/* Holders. */
byte view[2];
byte granted[2];         /* the seats in the hold's backing */
byte travelling[2];      /* grants that are on their way */
byte running[2 * VIEWS]; /* leases that count, by the holder's view when they were renewed */
byte outdated[2];        /* leases last renewed before their replica got its present view */

#define RUNNING(h, v) running[(h) * VIEWS + (v)]
#define BACKED(h, v) IS_MAJORITY(granted[h] & RUNNING(h, v), v)
#define IS_VALID(h) (BACKED(h, 0) || BACKED(h, 1) || BACKED(h, 2))

#ifdef WITHOUT_VIEW_IN_RENEWALS
#define MAY_COUNT(h, r) true
#else
#define MAY_COUNT(h, r) (view[h] >= known[r])
#endif

#if defined NAMESAKE && !defined WITHOUT_CONFIRMATION
#define IS_CONFIRMED(r) (r != 3 || known[r] == 2)
#else
#define IS_CONFIRMED(r) true
#endif

#ifdef PREVIOUS
#define UNSIGNED 0
#define SIGNATURE(h, v) (1 + (h) * VIEWS + (v))
#define SIGNER(s) (((s) - 1) / VIEWS)
#define HANDED 2         /* as a signer, and in `last`: node 0, in a hand-over */
#define SIGNED_IN(s) (((s) - 1) % VIEWS)

byte signature[REPLICAS];
byte inherited;          /* replicas whose signature is older than the claim that has their grant */
byte won;                /* holders whose present claim has won */
byte last = 3;           /* the truth; at first no signer */
#endif

hidden byte i, j, seats;

inline add(set, r) { set = set | BIT(r) }
inline remove(set, r) { set = set & ~BIT(r) }

/* Replica.onRenew and Lease.onRenewed, for every lease. It follows every change of a view. */
inline renew() {
  for (i : 0 .. 1) {
    for (j : 0 .. REPLICAS - 1) {
      if
      :: MAY_COUNT(i, j) ->
         add(RUNNING(i, view[i]), j); remove(outdated[i], j)
      :: else
      fi
    }
  }
  skip
}

inline runOut(h, r) { remove(RUNNING(h, 0), r); remove(RUNNING(h, 1), r); remove(RUNNING(h, 2), r) }

/* The holder's next lease with this replica starts with no grant. */
inline expire(h, r) { remove(granted[h], r); remove(travelling[h], r) }

/* A term has passed since replica r last renewed a lease under view 0. */
inline settle(h, r) {
  if
  :: HAS(outdated[h], r) -> runOut(h, r)
  :: !HAS(outdated[h], r) && view[h] > 0 -> remove(RUNNING(h, 0), r)
  :: else
  fi
}

inline learn(r, v) { known[r] = v; add(outdated[0], r); add(outdated[1], r) }

#ifdef PREVIOUS
/* Grant.signatureLeft, for a grant that may have been used. */
inline endGrant(r) {
#ifndef WITHOUT_VOIDING
  signature[r] = (HAS(inherited, r) -> UNSIGNED : signature[r]);
#endif
  remove(inherited, r)
}

#ifdef WITHOUT_SIGNERS_MAJORITY
#define IS_PROOF(set, s, v) IS_MAJORITY(set, v)
#elif defined WITHOUT_WINNERS_MAJORITY
#define IS_PROOF(set, s, v) IS_MAJORITY(set, SIGNED_IN(s))
#else
#define IS_PROOF(set, s, v) (IS_MAJORITY(set, v) && IS_MAJORITY(set, SIGNED_IN(s)))
#endif

/* Signatures.previous. A seat that still has its grant still has what it answered. */
inline win(h) {
  for (i : SIGNATURE(0, 0) .. SIGNATURE(HANDED, VIEWS - 1)) {
    seats = 0;
    for (j : 0 .. REPLICAS - 1) { seats = seats | (signature[j] == i -> BIT(j) : 0) }
    seats = seats & granted[h] & RUNNING(h, view[h]) & GROUP(view[h]);
    assert(!IS_PROOF(seats, i, view[h]) || SIGNER(i) == last || (SIGNER(i) == 0 && last == HANDED))
  }
  add(won, h); last = h
}

#ifdef WITHOUT_WINNING_FIRST
#define MAY_SIGN(h) true
#elif defined WITHOUT_VALID_SIGNER
#define MAY_SIGN(h) HAS(won, h)
#else
/* A hold that was invalid for long enough that another could win is lost: Shard.takeLost. */
#define MAY_SIGN(h) (HAS(won, h) && last == h && IS_VALID(h))
#endif
#endif

/* What was counted under the old view stays good until it runs out. */
inline adopt(h, v) { RUNNING(h, v) = RUNNING(h, view[h]); view[h] = v }

proctype Pair(byte h; byte r) {
end:
  do
  /* Grants.claim. */
  :: d_step {
       (owner[r] == NOBODY || (owner[r] == RESERVED && h == HEIR)) &&
       !HAS(waking, r) && IS_CONFIRMED(r) && HAS(GROUP(view[h]), r) ->
       owner[r] = h;
#ifdef PREVIOUS
       inherited = inherited | (signature[r] == UNSIGNED -> 0 : BIT(r));
#endif
#ifdef SLOW_ANSWERS
       add(travelling[h], r)
#else
       add(granted[h], r)
#endif
     }

#ifdef HAND_OVER
  :: d_step { h == HEIR && owner[r] == RESERVED -> owner[r] = NOBODY }
#endif

  /* Shard.count. */
  :: d_step { HAS(travelling[h], r) -> remove(travelling[h], r); add(granted[h], r) }

  /* Tenant.isLive turns false; or the holder has vacated a former seat. */
  :: d_step {
       owner[r] == h -> owner[r] = NOBODY;
#ifdef PREVIOUS
       endGrant(r);
#endif
#ifndef WITHOUT_FINAL_EXPIRY
       expire(h, r)
#endif
     }

#ifdef PREVIOUS
  /* Shard.sign. The holders are alike, so it is enough that one of them signs. */
  :: d_step {
       h == 0 && MAY_SIGN(h) && owner[r] == h && HAS(granted[h] & GROUP(view[h]), r) ->
       signature[r] = SIGNATURE(h, view[h]); remove(inherited, r)
     }
#endif
  od
}

proctype Holder(byte h) {
end:
  do
#ifdef PREVIOUS
  /* Holder.review. */
  :: d_step { !HAS(won, h) && IS_VALID(h) -> win(h) }
#define IS_DUE_FOR_RELEASE(h) (granted[h] | travelling[h] | HAS(won, h))
#else
#define IS_DUE_FOR_RELEASE(h) (granted[h] | travelling[h])
#endif

  /* Holder.release: the claim has lost, or the process has ended. */
  :: d_step {
       IS_DUE_FOR_RELEASE(h) ->
#ifdef PREVIOUS
       for (j : 0 .. REPLICAS - 1) {
         if
         :: owner[j] == h && HAS(won, h) -> endGrant(j)
         :: owner[j] == h && !HAS(won, h) -> remove(inherited, j)
         :: else
         fi
       }
       remove(won, h);
#endif
       for (j : 0 .. REPLICAS - 1) { owner[j] = (owner[j] == h -> NOBODY : owner[j]) }
       granted[h] = 0;
#ifndef WITHOUT_NUMBERED_CLAIMS
       travelling[h] = 0;
#endif
     }

#ifdef HAND_OVER
  /* Shard.handOver and Grants.reserveForHeir. */
  :: d_step {
#ifdef PREVIOUS
       h != HEIR && MAY_SIGN(h) ->
       for (j : 0 .. REPLICAS - 1) {
         if
         :: owner[j] == h && HAS(granted[h] & GROUP(view[h]), j) ->
            signature[j] = SIGNATURE(HANDED, view[h]); remove(inherited, j); owner[j] = RESERVED
         :: owner[j] == h && !HAS(granted[h] & GROUP(view[h]), j) -> endGrant(j); owner[j] = NOBODY
         :: else
         fi
       }
       remove(won, h); last = HANDED;
#else
       h != HEIR && IS_VALID(h) ->
       for (j : 0 .. REPLICAS - 1) { owner[j] = (owner[j] == h -> RESERVED : owner[j]) }
#endif
       granted[h] = 0; travelling[h] = 0
     }
#endif

  /* Views may be skipped. */
  :: d_step { view[h] < newest -> adopt(h, newest); renew() }
  :: d_step { view[h] == 0 && newest == 2 -> adopt(h, 1); renew() }
  od
}

proctype Replica(byte r) {
end:
  do
  :: d_step { known[r] < newest -> learn(r, newest); renew() }
  :: d_step { known[r] == 0 && newest == 2 -> learn(r, 1); renew() }

  /* Settlement. Only view 1 has a change after it. */
  :: d_step {
       newest == 1 && known[r] == 1 && !HAS(settled | waking, r) ->
       settle(0, r); settle(1, r); add(settled, r); renew()
     }

  /* A restart forgets everything, and fetches the newest view. Replica 2 is like replica 1. */
  :: d_step {
       !restarted && r != 2 ->
       restarted = true; owner[r] = NOBODY; learn(r, newest);
#ifdef PREVIOUS
       signature[r] = UNSIGNED; remove(inherited, r);
#endif
       remove(travelling[0], r); remove(travelling[1], r);
#ifndef WITHOUT_WAITING_OUT
       add(waking, r);
#endif
       renew()
     }
  :: d_step { HAS(waking, r) -> remove(waking, r); expire(0, r); expire(1, r) }
  od
}

#ifdef WITHOUT_SETTLING
#define MAY_CHANGE_AGAIN true
#elif defined NAMESAKE && !defined WITHOUT_OTHER_SEATS
#define MAY_CHANGE_AGAIN IS_MAJORITY(settled & ~BIT(3), 1)
#else
#define MAY_CHANGE_AGAIN IS_MAJORITY(settled, 1)
#endif

init {
  byte r;
  atomic {
    d_step { renew() }
    run Holder(0); run Holder(1);
    for (r : 0 .. REPLICAS - 1) { run Pair(0, r); run Pair(1, r) }
#if !defined PREVIOUS || defined SLOW_ANSWERS
    for (r : 0 .. REPLICAS - 1) { run Replica(r) }
#endif
  }
end:
  do
#ifdef SLOW_ANSWERS
#elif defined PREVIOUS
  /* To keep the search small, the replicas learn each view together, and settle together. */
  :: d_step {
       newest < 2 ->
       for (r : 0 .. REPLICAS - 1) {
         if
         :: newest == 1 -> settle(0, r); settle(1, r)
         :: else
         fi;
         learn(r, newest + 1)
       }
       newest++; renew()
     }
#else
  :: d_step { newest == 0 -> newest = 1 }
  :: d_step { newest == 1 && MAY_CHANGE_AGAIN -> newest = 2; settled = 0 }
#endif
  :: IS_VALID(0) && IS_VALID(1) -> assert(false)
  od
}
