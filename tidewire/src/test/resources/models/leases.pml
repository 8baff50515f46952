/*
 * The leases on a node's copies of memberships: one lessee, three seats and one end.
 *
 * Time is left out. A grant may run out at any moment, and a seat ends a term only after that.
 * A grant arrives at once or is lost. Seats forget an end that they have confirmed, and one restarts.
 * The lessee may just have begun to hold the user, and one seat may not know of that yet.
 * Each WITHOUT leaves out one rule, and must be caught.
 */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RECOUNT 1
#define WAIT_AFTER_A_RESTART 2
#define CHECK_AFTER_A_LAPSE 3
#define MAJORITY 4
#define MAKE_UP 5
#define HOLE_IS_AN_ADMISSION 6
#define READ_AFTER_MOST_KNOW 7
#define RECOUNT_AFTER_AN_END 8

#define MOST(a) (a[0] + a[1] + a[2] >= 2)
#define MOST_WHOLE ((granted[0] & whole[0]) + (granted[1] & whole[1]) + (granted[2] & whole[2]) >= 2)
/* What a seat has made up, it keeps for the lessee. */
#define IS_MADE_UP (skipped[_pid] && !unaware[_pid] && term[_pid])

/* The seats. */
bit term[3];    /* It counts the lessee's term as running. */
bit oldTerm[3]; /* Only its earlier run did. */
bit has[3];     /* It passes the end on with each grant. */
bit lacks[3];   /* It has restarted or forgotten the end since the lessee last heard from it. */
bit unaware[3]; /* It does not know that the lessee holds the user, and so does not wait for it. */
bit skipped[3]; /* The end came while it did not. */

/* The lessee. */
bit granted[3];
bit isOld[3];     /* That grant was asked for before the user was held, so it runs out first. */
bit whole[3] = 1; /* The seat has passed on every end since the lease was last held. */
bit trusts = 1;   /* Whenever its lease is held, it goes by a copy from before the end. */

/* The revocation. */
bit confirmed[3], hasAdmitted[3], recounting[3], stands[3];
bit isSpreading;
bit hasEnded[3]; /* A term has ended there since the revocation began, or may have. */
bit isCalm[3];   /* It has confirmed before that. */

inline admit() {
  hasAdmitted[_pid] = hasAdmitted[_pid] || (confirmed[_pid] && (!term[_pid] ||
    (unaware[_pid] && lacks[_pid] && WITHOUT != HOLE_IS_AN_ADMISSION)));
  unaware[_pid] = 0;
  term[_pid] = 1;
  oldTerm[_pid] = 0
}

bit hasBegun;

inline beUnaware(seat) {
  unaware[seat] = 1; isOld[seat] = 1
}

active [3] proctype Seat() {
  hasBegun;
  do
  :: d_step { trusts -> admit() }
  :: d_step { trusts ->
       admit();
       trusts = !has[_pid] || (skipped[_pid] && WITHOUT == MAKE_UP);
       isOld[_pid] = 0;
       whole[_pid] = MOST(granted) || (whole[_pid] && !lacks[_pid]);
       granted[_pid] = 1;
       lacks[_pid] = 0;
       if
       :: MOST(granted) ->
            trusts = trusts && (MOST_WHOLE || WITHOUT == CHECK_AFTER_A_LAPSE);
            whole[0] = 1; whole[1] = 1; whole[2] = 1
       :: else
       fi }
  :: d_step { trusts && (isOld[_pid] || !(isOld[0] || isOld[1] || isOld[2])) ->
       granted[_pid] = 0; isOld[_pid] = 0 }
  :: d_step { trusts && !granted[_pid] ->
       hasEnded[_pid] = hasEnded[_pid] || (isSpreading && (term[_pid] || oldTerm[_pid]));
       term[_pid] = 0; oldTerm[_pid] = 0 }
  :: d_step { trusts && _pid == 0 -> /* A restart. */
       hasEnded[_pid] = isSpreading;
       oldTerm[_pid] = oldTerm[_pid] || term[_pid];
       term[_pid] = 0; unaware[_pid] = 0; has[_pid] = 0; lacks[_pid] = 1; hasAdmitted[_pid] = confirmed[_pid] }
  :: d_step { trusts && isSpreading && !confirmed[_pid] && !has[_pid] -> has[_pid] = 1; skipped[_pid] = unaware[_pid] }
  :: d_step { trusts && has[_pid] && (!term[_pid] || unaware[_pid] || (skipped[_pid] && WITHOUT == MAKE_UP)) &&
       (!oldTerm[_pid] || WITHOUT == WAIT_AFTER_A_RESTART) ->
       isCalm[_pid] = isCalm[_pid] || !hasEnded[_pid] || WITHOUT == RECOUNT_AFTER_AN_END;
       confirmed[_pid] = 1 }
  :: d_step { trusts && confirmed[_pid] && has[_pid] && !IS_MADE_UP -> has[_pid] = 0; lacks[_pid] = 1 }
  :: d_step { trusts && recounting[_pid] && (!hasAdmitted[_pid] || WITHOUT == RECOUNT) -> stands[_pid] = 1 }
  od
}

active proctype Revocation() {
  atomic {
    if
    :: skip
    :: granted[0] = 1; granted[1] = 1; granted[2] = 1; term[0] = 1; term[1] = 1; term[2] = 1;
       if
       :: beUnaware(0)
       :: beUnaware(1)
       :: WITHOUT == READ_AFTER_MOST_KNOW -> beUnaware(0); beUnaware(1)
       fi
    fi;
    hasBegun = 1 }
  isSpreading = 1;
  if
  :: MOST(isCalm)
  :: d_step { MOST(confirmed) || WITHOUT == MAJORITY ->
       recounting[0] = confirmed[0]; recounting[1] = confirmed[1]; recounting[2] = confirmed[2] }
     MOST(stands) || (WITHOUT == MAJORITY && stands[0])
  fi;
  assert(!(MOST(granted) && trusts))
}
