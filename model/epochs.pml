/* The epoch rule of docs/reference/protocol.md, for one epoch T: do two connected correct routers ever seal different sets?
 *
 * Three correct routers stand in a line, 0 - 1 - 2, and the attacker is a neighbour of each. A record crosses a link
 * within one tick, fsync included, and a clock may be one tick ahead, so a crossing takes 2 hops + 1 tick of skew.
 * A router seals T at T + WAIT, which must be no less. DELTA is how far ahead an author dates a record. Only the sealing
 * going on depends on that.
 *
 *   spin -run model/epochs.pml               checks the rule
 *   spin -DNO_SKIP -run model/epochs.pml     removes a part of it; `spin -DNO_SKIP -t model/epochs.pml` replays
 *
 * FAULTS=2         allow two faults in one run (slow)
 * PEACE            no attacker and no fault: then every router must seal
 * NO_SKIP          seal even after a late record
 * NO_QUIET         seal straight after a stall or a boot
 * NO_LEAD          a correct author names an epoch less than DELTA ahead (with PEACE)
 * WAIT=2           forget the skew
 * WAIT=4           wait longer than a crossing takes, as on most maps: the rule holds as well
 * HIGHEST_ONLY     keep only a slot's latest version, even while its epoch lies ahead
 * SKIP_ON_CHANGE   skip only if the late record changes the excluded set
 */
#define ROUTERS 3
#define DELTA 3
#ifndef WAIT
#define WAIT 3
#endif
#ifndef FAULTS
#define FAULTS 1 /* cuts, stalls and crashes in one run */
#endif
#ifdef PEACE
#define T (DELTA + 1)
#else
#define T 2 /* one tick before anyone's T is enough for the attacker to arrange any ledgers it likes */
#endif

/* Three versions of one slot, as bits of a ledger. An accusation or a finding behaves as LOSSY does alone, and a pardon
 * as CLEAN or CLEAN_LATER. So does blame on a part of an accused segment, for which that is refused. */
#define LOSSY 1       /* counts for T */
#define CLEAN 2       /* outranks it, by a later epoch or a higher hash; counts for T */
#define CLEAN_LATER 4 /* the latest; counts only from an epoch after T */

#define excluded(records) (((records) & (LOSSY | CLEAN)) == LOSSY)
#define clock(r) (now + ahead[r])
#define is_late(time) ((time) >= T)
#define carries(link) (!cut[link] && !stalled[link] && !stalled[link + 1])

/* A record is neither kept nor relayed once another outranks it for every epoch in which it counts. */
#ifdef HIGHEST_ONLY
#define kept(records) ((records) & CLEAN_LATER -> CLEAN_LATER : ((records) & CLEAN -> CLEAN : (records)))
#else
#define kept(records) ((records) & CLEAN -> (records) & ~LOSSY : (records))
#endif

#ifdef SKIP_ON_CHANGE
#define matters(old, new) (excluded(old) != excluded(new))
#else
#define matters(old, new) (((new) & ~(old) & (LOSSY | CLEAN)) != 0)
#endif

mtype = { OPEN, SKIPPED, SEALED_EMPTY, SEALED_EXCLUDED };

byte now;
byte faults;
bit ahead[ROUTERS];
byte ledger[ROUTERS];
byte held[ROUTERS]; /* the ledger when this tick began */
mtype epoch[ROUTERS] = OPEN;
bit stalled[ROUTERS];
bit cut[ROUTERS - 1];

/* What excuses a disagreement: since T, a link was cut or the router between the two was away. A router's own
 * stall never excuses it. */
bit was_cut[ROUTERS - 1];
bit middle_was_away;

hidden byte i, merged;

#define differ(a, b) (epoch[a] != epoch[b] && epoch[a] != OPEN && epoch[a] != SKIPPED && \
                                              epoch[b] != OPEN && epoch[b] != SKIPPED)

inline skip_epoch(r) {
  epoch[r] = (epoch[r] == OPEN -> SKIPPED : epoch[r])
}

inline receive(r, records) {
  merged = kept(ledger[r] | records);
#ifndef NO_SKIP
  if
  :: is_late(clock(r)) && matters(ledger[r], merged) -> skip_epoch(r)
  :: else
  fi;
#endif
  ledger[r] = merged
}

/* The worst neighbour to synchronise with is the attacker, who answers at once and tells nothing. So the quiet
 * time starts now, and covers the sealing of T if T has begun. */
inline wake(r) {
  stalled[r] = false;
#ifndef NO_QUIET
  if
  :: is_late(clock(r)) -> skip_epoch(r)
  :: else
  fi
#endif
}

/* Whatever a router held when the tick began has reached its neighbours when it ends. */
inline tick() {
  for (i : 0 .. ROUTERS - 2) {
    if
    :: carries(i) -> receive(i, held[i + 1]); receive(i + 1, held[i])
    :: else
    fi;
    was_cut[i] = was_cut[i] || (cut[i] && is_late(now + 1))
  }
  middle_was_away = middle_was_away || (stalled[1] && is_late(now + 1));
  now++;
  for (i : 0 .. ROUTERS - 1) {
    held[i] = ledger[i];
    if
    :: epoch[i] == OPEN && !stalled[i] && clock(i) >= T + WAIT ->
       epoch[i] = (excluded(ledger[i]) -> SEALED_EXCLUDED : SEALED_EMPTY)
    :: else
    fi
  }
  assert(!differ(0, 1) || was_cut[0]);
  assert(!differ(1, 2) || was_cut[1]);
  assert(!differ(0, 2) || was_cut[0] || was_cut[1] || middle_was_away)
}

#ifndef PEACE
#define may_release(r) (!stalled[r])
#elif defined(NO_LEAD)
#define may_release(r) (clock(r) < T)
#else
#define may_release(r) (clock(r) + DELTA < T)
#endif

/* All that can happen to one router, at any moment and in any order. */
proctype events(byte r) {
end:
  do
  :: d_step { may_release(r) -> receive(r, LOSSY) }
  :: d_step { may_release(r) -> receive(r, CLEAN) }
  :: d_step { !stalled[r] -> receive(r, CLEAN_LATER) }
#ifdef PEACE /* flooding may beat its bound; an attacker's releases include that case */
  :: d_step { r > 0 -> receive(r, ledger[r - 1]) }
  :: d_step { r < ROUTERS - 1 -> receive(r, ledger[r + 1]) }
#else
  :: d_step { faults < FAULTS && !stalled[r] -> faults++; stalled[r] = true }
  :: d_step { stalled[r] -> wake(r) }
  :: d_step { stalled[r] -> ledger[r] = 0; held[r] = 0; middle_was_away = middle_was_away || (r == 1 && is_late(now + 1)) }
  :: d_step { r < ROUTERS - 1 && faults < FAULTS && !cut[r] -> faults++; cut[r] = true }
  :: d_step { r < ROUTERS - 1 && cut[r] -> cut[r] = false }
#endif
  od
}

init {
  byte r;
  atomic {
    for (r : 0 .. ROUTERS - 1) {
      if
      :: ahead[r] = 0
      :: ahead[r] = 1
      fi;
      run events(r)
    }
  }
  do
  :: d_step { now < T + WAIT -> tick() }
  :: now == T + WAIT -> break
  od;
#ifdef PEACE
  assert(epoch[0] != OPEN && epoch[0] != SKIPPED && epoch[1] == epoch[0] && epoch[2] == epoch[0])
#endif
}
