/* Summaries, if queues lie between the workers that count and the control plane that signs: can the ends of a sound
 * segment A - B - C sign that more arrived than was sent? These are rules 4 and 5 of journal/decisions/the-boundary.md.
 * summaries.pml has the clocks, and the restarts of B and C.
 *
 * There is one interval. A has two workers, and may restart at any time of day. B has one. Its control plane makes each
 * session's keys, and its worker goes on with the old session until it has those. Any command or event may wait for any
 * time, and be overtaken by one of another kind, but for the news of a closed interval. C may open or answer at any time.
 *
 *   spin -run model/boundary.pml                 checks the rules
 *   spin -DOWN_CLOCK -run model/boundary.pml     breaks one; `spin -DOWN_CLOCK -t model/boundary.pml` replays
 *
 * OWN_CLOCK            A's control plane closes the interval by its own clock
 * ONE_WORKER           it waits for only one of the workers
 * NEWS_FIRST           a worker tells that it has closed the interval before it sends its last counts
 * INNER_OWN_CLOCK      B's control plane relays by its own clock
 * CLOSED_OVERTAKES     it hears that the interval is closed before it hears of a session that began earlier
 * SEND_IN_ANY          B's worker sends a message in whichever session is open
 * RECEIVED_IN_ANY      B's control plane takes a message to be of the session that it last heard of
 * DATED_BY_CONTROL     a session counts as begun when its keys are made, and not when the worker takes them
 */
#define WORKERS 2
#define PACKETS 2
#define SESSIONS 3

/* A. All of it is lost in a restart. */
byte a_session; /* 0 if it has none */
byte unposted[WORKERS], posted[WORKERS];
bit has_closed[WORKERS], is_known_closed[WORKERS];
byte sent; /* as far as its control plane has heard */

byte offered;
byte under_way[SESSIONS + 1];
byte arrived; /* at C */

/* B's worker. A session is unbroken if it began before any packet of the interval could be taken. */
#define EARLY 0
#define OPEN 1
#define CLOSED 2
byte phase;
byte session, session_at_close;
bit is_unbroken;

/* B's control plane. */
byte newest_session;
bit was_made_early;
byte known_session;
bit is_known_unbroken, knows_closed;

/* An opening: where it is, the session that it is bound to, and its count. */
#define UNSIGNED 0
#define TO_B 1
#define TO_CONTROL 2
#define TO_C 3
#define TO_WORKER 4
#define TO_A 5
byte place, bound_to, count;

#if defined(OWN_CLOCK)
#define a_may_sign true
#elif defined(ONE_WORKER)
#define a_may_sign is_known_closed[0]
#else
#define a_may_sign (is_known_closed[0] && is_known_closed[1])
#endif
#ifdef INNER_OWN_CLOCK
#define b_may_relay is_known_unbroken
#else
#define b_may_relay (is_known_unbroken && knows_closed)
#endif
#ifdef CLOSED_OVERTAKES
#define has_heard_the_rest true
#else
#define has_heard_the_rest (known_session >= session_at_close)
#endif
#ifdef SEND_IN_ANY
#define is_for_this_session true
#else
#define is_for_this_session (bound_to == session)
#endif
#ifdef RECEIVED_IN_ANY
#define came_in_known_session true
#else
#define came_in_known_session (bound_to == known_session)
#endif
#ifdef DATED_BY_CONTROL
#define began_early was_made_early
#else
#define began_early (phase == EARLY)
#endif

inline move(from, to) {
  to = to + from;
  from = 0
}

active [WORKERS] proctype worker_of_a() {
end:
  do
  :: d_step { !has_closed[_pid] && a_session > 0 && offered < PACKETS -> offered++; unposted[_pid]++; under_way[a_session]++ }
  :: d_step { unposted[_pid] > 0 -> move(unposted[_pid], posted[_pid]) }
  :: d_step {
       !has_closed[_pid] ->
#ifndef NEWS_FIRST
       move(unposted[_pid], posted[_pid]);
#endif
       has_closed[_pid] = 1
     }
  /* Its control plane reads its events. */
  :: d_step { posted[_pid] > 0 -> move(posted[_pid], sent) }
  :: d_step { has_closed[_pid] && posted[_pid] == 0 -> is_known_closed[_pid] = 1 }
  od
}

active proctype control_of_a() {
  byte w;
  do
  :: d_step {
       for (w : 0 .. WORKERS - 1) { unposted[w] = 0; posted[w] = 0; has_closed[w] = 0; is_known_closed[w] = 0 };
       w = 0; sent = 0; a_session = 0
     }
  :: d_step { place == UNSIGNED && a_session > 0 && a_may_sign -> place = TO_B; bound_to = a_session; count = sent }
  /* Some answers must be about packets that did arrive, or the search would prove nothing. */
  :: d_step { place == TO_A && bound_to == a_session && a_may_sign && count > 0 -> assert(count <= sent) }
  od
}

active proctype worker_of_b() {
end:
  do
  :: d_step { phase < CLOSED -> phase++; session_at_close = (phase == CLOSED -> session : 0) }
  :: d_step { session < newest_session -> session = newest_session; is_unbroken = began_early }
  :: d_step { phase == OPEN && under_way[session] > 0 -> under_way[session]--; arrived++ }
  :: d_step { place == TO_B && bound_to == session -> place = TO_CONTROL }
  :: d_step { place == TO_WORKER && is_for_this_session -> place = TO_A; bound_to = session }
  od
}

active proctype control_of_b() {
end:
  do
  :: d_step { newest_session < SESSIONS -> newest_session++; a_session = newest_session; was_made_early = (phase == EARLY) }
  :: d_step { known_session < session -> known_session = session; is_known_unbroken = is_unbroken }
  :: d_step { phase == CLOSED && has_heard_the_rest -> knows_closed = 1 }
  :: d_step { place == TO_CONTROL && came_in_known_session && b_may_relay -> place = TO_C }
  :: d_step { place == UNSIGNED && b_may_relay -> place = TO_WORKER; bound_to = known_session; count = arrived } /* C's */
  od
}

active proctype answer_of_c() {
end:
  do
  :: d_step { place == TO_C && arrived > 0 -> assert(arrived <= count) }
  od
}
