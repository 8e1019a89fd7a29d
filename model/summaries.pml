/* Segment summaries of docs/reference/protocol.md, for one interval and one share: can the ends of a segment whose routers are all
 * correct sign that more arrived than was sent? Any set of packets could be the share, so this also shows that equal
 * counts have equal sums.
 *
 * No clock is related to any other, and nothing has to happen in time: that covers all skew, delay and pauses. A router
 * that restarts, or steps its clock, may come back at any time of day, and a clock may be slewed back. A link loses and
 * reorders, and a summary may overtake packets or be overtaken. An eavesdropper keeps every summary that is ever signed.
 *
 * A packet is of the interval if the date that the upstream end gave it is. Its stamp may be anything: it stands for the
 * date only if the upstream end finds it fresh, so that end may give such a date whenever the interval is open to it.
 * No router drops a packet for its date. An inner router voids a date that it does not take, and sends the packet on.
 * The downstream end counts such undated packets apart, beside its summary. That number is no evidence and is left out
 * here: the mutants KEEP_CLOSED, KEEP_EARLY and BY_STAMP show why it cannot be any.
 *
 *   spin -run model/summaries.pml                     checks the rule
 *   spin -DNO_HASH -run model/summaries.pml           removes a guard; `spin -DNO_HASH -t model/summaries.pml` replays
 *
 * ROUTERS=4          k = 2 (with PACKETS=1, or it is slow)
 * NEW_INNER          an inner router relays although its session began after it might have taken packets
 * NEW_DOWNSTREAM     the downstream end signs although its session did
 * OPEN_UPSTREAM      the upstream end signs before the interval is closed
 * OPEN_INNER         an inner router relays before it is
 * SHORT_AHEAD        a session is old enough if it began before a fresh stamp could be of the interval
 * SHORT_BEHIND       an interval is closed once no fresh stamp is of it
 * NO_MARGIN          a session is old enough if it began just before a packet could be taken, by a clock slewed back
 * REDATED            the time at which a session began is worked out by the clock as it is now
 * REOPENED           a clock that is slewed back opens a closed interval again
 * BELIEVE_REPEAT     a repeated opening, which crosses any session, is evidence like the first
 * SEND_UNCOUNTED     the upstream end gives a date that it no longer counts
 * KEEP_CLOSED        an inner router does not void the date of a closed interval
 * KEEP_EARLY         nor one that is too far ahead
 * COUNT_EARLY        the downstream end counts by such a date
 * OWN_DATE           an inner router puts its own date in place of one that it does not take
 * BY_STAMP           the downstream end counts a packet with a void or another date by its stamp
 * NEVER_BLIND        an end signs its count as evidence although it has forgotten the interval
 * KEEP_COUNTS        a step of the clock keeps the count of what arrived
 * TAKE_TWICE         a link takes a datagram twice
 * NO_HASH            any two summaries of the interval are compared, and not only an opening and its answer
 */
#ifndef ROUTERS
#define ROUTERS 3
#endif
#define LAST (ROUTERS - 1)
#ifndef PACKETS
#define PACKETS 2 /* under way or counted at once; the ingress may send the same one again */
#endif
#define NONE 255

/* How the interval's dates look by a router's own clock. */
#define EARLY 0  /* too far ahead */
#if ROUTERS == 3
#define BRINK 1  /* still too far ahead, but by less than one slew */
#define AHEAD 2  /* at most 3 s ahead, and not fresh */
#define OPEN 3   /* fresh */
#define BEHIND 4 /* no longer fresh */
#define CLOSED 5 /* too old */
#else /* No router is bound to take a packet, so one phase can do all that those four do. It keeps the search short. */
#define BRINK 1
#define AHEAD 1
#define OPEN 1
#define BEHIND 1
#define CLOSED 2
#endif
#define takes(r) (AHEAD <= phase[r] && phase[r] <= BEHIND)
byte phase[ROUTERS];

/* Link l joins router l, on its left, to router l + 1. An end is UNBROKEN if its session began while it was EARLY.
 * Only the end that takes the packets need know that; a real router takes them both ways. */
#define NO_SESSION 0
#define NEW 1
#define UNBROKEN 2
bit left[LAST]; /* it has a session */
byte right[LAST];
byte under_way[LAST]; /* with a date of the interval: queued, on the wire, or held behind a gap */
bit stray;            /* any number of packets with a void or another date are under way, on any link */

byte sent;
bit is_blind;
byte arrived;

byte opening = NONE; /* the link that it is crossing */
bit goes_right;
bit is_repeat;
byte opened_with; /* its count */

#ifdef NO_HASH
byte least_sent = NONE;
byte most_arrived;
#define signed_sent() least_sent = (sent < least_sent -> sent : least_sent); assert(most_arrived <= least_sent)
#define signed_arrived() most_arrived = (arrived > most_arrived -> arrived : most_arrived); assert(most_arrived <= least_sent)
#else
#define signed_sent() skip
#define signed_arrived() skip
#endif

/* The guards, each of which a switch weakens. */
#ifdef NEW_INNER
#define INNER_SESSION NEW
#else
#define INNER_SESSION UNBROKEN
#endif
#ifdef NEW_DOWNSTREAM
#define DOWNSTREAM_SESSION NEW
#else
#define DOWNSTREAM_SESSION UNBROKEN
#endif
#ifdef SHORT_BEHIND
#define CLOSING BEHIND
#else
#define CLOSING CLOSED
#endif
#ifdef OPEN_UPSTREAM
#define UPSTREAM_PHASE OPEN
#else
#define UPSTREAM_PHASE CLOSING
#endif
#ifdef OPEN_INNER
#define INNER_PHASE OPEN
#else
#define INNER_PHASE CLOSING
#endif
#if defined(SHORT_AHEAD)
#define OLD_ENOUGH AHEAD
#elif defined(NO_MARGIN)
#define OLD_ENOUGH BRINK
#else
#define OLD_ENOUGH EARLY
#endif
#if defined(KEEP_CLOSED)
#define keeps(r) (AHEAD <= phase[r])
#elif defined(KEEP_EARLY)
#define keeps(r) (phase[r] <= BEHIND)
#else
#define keeps(r) takes(r)
#endif
#ifdef COUNT_EARLY
#define COUNTS_FROM EARLY
#else
#define COUNTS_FROM AHEAD
#endif
#ifdef BELIEVE_REPEAT
#define is_evidence true
#else
#define is_evidence (!is_repeat)
#endif
#ifdef NEVER_BLIND
#define is_complete true
#else
#define is_complete (!is_blind)
#endif

/* A repeat needs only some session. */
#define upstream_signs(repeat) (phase[0] >= UPSTREAM_PHASE && left[0] && (repeat || is_complete))
#define relays(r) (phase[r] >= INNER_PHASE && right[r - 1] >= (is_repeat -> NEW : INNER_SESSION) && left[r])
#define downstream_signs(repeat) (phase[LAST] >= CLOSING && right[LAST - 1] >= (repeat -> NEW : DOWNSTREAM_SESSION))
#define has_room(l) (left[l] && under_way[l] < PACKETS)
#define began(r) (phase[r] <= OLD_ENOUGH -> UNBROKEN : NEW)

/* A restart, or a step of the clock. The neighbours do not know of it yet. */
inline begin_anew(r, new_phase) {
  phase[r] = new_phase;
  if
  :: r > 0 -> right[r - 1] = NO_SESSION
  :: else -> skip
  fi;
  if
  :: r < LAST -> left[r] = 0
  :: else -> skip
  fi;
  sent = (r == 0 -> 0 : sent);
  is_blind = (r == 0 -> 0 : is_blind);
#ifndef KEEP_COUNTS
  arrived = (r == LAST -> 0 : arrived)
#endif
}

active [ROUTERS] proctype clock() {
  do
  :: d_step { phase[_pid] < CLOSED -> phase[_pid]++ }
  :: d_step { begin_anew(_pid, EARLY) } /* time passing makes the later phases */
  :: d_step { phase[_pid] == AHEAD -> phase[_pid] = BRINK } /* a slew: no clock is ever more than one below its peak */
#ifdef REDATED
  :: d_step { _pid > 0 && right[_pid - 1] == NEW -> right[_pid - 1] = UNBROKEN } /* many slews add up */
#endif
#ifdef REOPENED
  :: d_step { phase[_pid] == CLOSED -> phase[_pid] = BEHIND }
#endif
  od
}

#define L (_pid - ROUTERS)
active [LAST] proctype link() {
  do
  :: d_step { /* a handshake: nothing of an earlier session is taken */
       left[L] = 1;
       right[L] = began(L + 1);
       under_way[L] = 0;
       if
       :: opening == L -> opening = NONE; goes_right = 0; is_repeat = 0; opened_with = 0
       :: else -> skip
       fi
     }
  :: d_step { under_way[L] > 0 -> under_way[L]-- } /* lost, refused, or dropped from a full queue */
  :: d_step { under_way[L] > 0 && right[L] != NO_SESSION && L + 1 < LAST && !keeps(L + 1) -> under_way[L]--; stray = 1 }
#ifdef OWN_DATE
  :: d_step { stray && right[L] != NO_SESSION && L + 1 < LAST && takes(L + 1) && has_room(L + 1) -> under_way[L + 1]++ }
#endif
#ifdef BY_STAMP
  :: d_step { stray && right[L] != NO_SESSION && L + 1 == LAST && takes(LAST) && arrived <= PACKETS -> arrived++ }
#endif
  :: d_step {
       under_way[L] > 0 && right[L] != NO_SESSION && L + 1 < LAST && keeps(L + 1) && has_room(L + 1) ->
#ifndef TAKE_TWICE
       under_way[L]--;
#endif
       under_way[L + 1]++
     }
  :: d_step {
       under_way[L] > 0 && right[L] != NO_SESSION && L + 1 == LAST && phase[LAST] >= COUNTS_FROM && arrived <= PACKETS ->
       under_way[L]--;
       arrived++
     }
  od
}

inline open(rightward, repeat, count) {
  opening = (rightward -> 0 : LAST - 1);
  goes_right = rightward;
  is_repeat = repeat;
  opened_with = count
}

active proctype ends() {
  do
  :: d_step { takes(0) && has_room(0) && sent < PACKETS -> sent++; under_way[0]++ }
  :: d_step { left[0] -> stray = 1 } /* stamped in the interval, and dated in another */
  :: d_step { phase[0] == CLOSED -> is_blind = 1; sent = 0 }
#ifdef SEND_UNCOUNTED
  :: d_step { phase[0] == CLOSED && has_room(0) -> under_way[0]++ }
#endif
  :: d_step { upstream_signs(false) -> open(1, false, sent); signed_sent() }
  :: d_step { upstream_signs(true) -> open(1, true, sent) }
  :: d_step { downstream_signs(false) -> open(0, false, arrived); signed_arrived() }
  :: d_step { downstream_signs(true) -> open(0, true, arrived) }
  :: d_step { opening != NONE && goes_right && opening < LAST - 1 && relays(opening + 1) -> opening++ }
  :: d_step { opening != NONE && !goes_right && opening > 0 && relays(opening) -> opening-- }
  /* The answers. Some must be about packets that did arrive, or the search would prove nothing. */
  :: d_step {
       opening == LAST - 1 && goes_right && is_evidence && downstream_signs(false) && arrived > 0 ->
       assert(arrived <= opened_with)
     }
  :: d_step {
       opening == 0 && !goes_right && is_evidence && upstream_signs(false) && opened_with > 0 ->
       assert(opened_with <= sent)
     }
  od
}
