/* A trace through a router whose links belong to different workers: can it and a correct neighbour sign a contradiction?
 * These are rules 1 to 3 of journal/decisions/the-boundary.md.
 *
 *   U --link--> incoming worker --ring--> outgoing worker --link--> D
 *
 * All packets have the route header that is asked about, and any may come while the question is under way. Nothing has
 * to happen in time. The router signs `passed` for what it took, has not lost and does not hold. One lookup stands for
 * both questions: U has signed before it for MISSING, and D for SURPLUS.
 *
 *   spin -run model/lookup.pml                  checks the rules
 *   spin -DOVERTAKE -run model/lookup.pml       breaks one; `spin -DOVERTAKE -t model/lookup.pml` replays
 *
 * ACK_FIRST       a packet's ACK leaves before it is logged
 * OVERTAKE        the lookup goes straight to the outgoing worker, past the packets in the ring
 * LOG_LAST        it follows the packets, but the incoming worker's log is read afterwards
 * LOST_FIRST      the outgoing worker reads what it has lost, and in a later step what it holds
 * HELD_FIRST      the other way round
 * RING_DROPS      a packet that finds the ring full is taken, and dropped
 */
#define PACKETS 3
#define ROOM 2

mtype = { PACKET, LOOKUP };
chan ring = [ROOM] of { mtype };

byte offered, on_wire, acked;    /* by U */
byte took, unlogged;             /* the incoming worker's */
byte queued, unacked;            /* the outgoing worker's: D has only the latter */
byte lost, given_up, straggling; /* likewise. What is given up may still arrive */
byte d_took;
#define holds (queued + unacked > 0)

/* The lookup, and what it has gathered. */
#define UNASKED 0
#define ASKED 1
#define BETWEEN 2
#define HALF_READ 3
#define READ 4
#define SIGNED 5
byte step;
byte u_signed, d_signed;
byte read_took, read_lost, read_given_up;
bit read_holds;

inline read_losses() {
  read_lost = lost;
  read_given_up = given_up
}

active proctype incoming_worker() {
end:
  do
  :: d_step { offered < PACKETS -> offered++; on_wire++ }
#ifdef ACK_FIRST
  :: d_step { on_wire > 0 -> on_wire--; acked++; unlogged++ }
  :: d_step { unlogged > 0 && nfull(ring) -> unlogged--; took++; ring!PACKET }
#else
  :: d_step { on_wire > 0 && nfull(ring) -> on_wire--; took++; ring!PACKET; acked++ }
#endif
#ifdef RING_DROPS
  :: d_step { on_wire > 0 && full(ring) -> on_wire--; took++; acked++ }
#endif
#ifdef OVERTAKE
  :: d_step { step == ASKED -> read_took = took; step = BETWEEN }
#else
  :: d_step { step == ASKED && nfull(ring) -> read_took = took; ring!LOOKUP; step = BETWEEN }
#endif
  od
}

#ifdef OVERTAKE
#define takes_lookup step == BETWEEN
#else
#define takes_lookup ring?LOOKUP
#endif

active proctype outgoing_worker() {
end:
  do
  :: d_step { ring?PACKET -> queued++ }
  :: d_step { queued > 0 -> queued--; lost++ } /* refused, or its queue overflows */
  :: d_step { queued > 0 -> queued--; unacked++; d_took++ }
  :: d_step { unacked > 0 -> unacked-- }
  :: d_step { unacked > 0 -> unacked--; given_up++ }
  :: d_step { queued > 0 -> queued--; given_up++; straggling++ }
  :: d_step { straggling > 0 -> straggling--; d_took++ }
#if defined(LOST_FIRST)
  :: d_step { takes_lookup -> read_losses(); step = HALF_READ }
  :: d_step { step == HALF_READ -> read_holds = holds; step = READ }
#elif defined(HELD_FIRST)
  :: d_step { takes_lookup -> read_holds = holds; step = HALF_READ }
  :: d_step { step == HALF_READ -> read_losses(); step = READ }
#else
  :: d_step { takes_lookup -> read_losses(); read_holds = holds; step = READ }
#endif
  od
}

/* As audit::testify. */
#define others (read_took - read_lost - read_given_up)
#define passed (read_holds -> 0 : others)
#define unsure (read_given_up + (read_holds -> others : 0))

active proctype control() {
  d_step { u_signed = acked; d_signed = d_took; step = ASKED };
  d_step {
    step == READ ->
#ifdef LOG_LAST
    read_took = took;
#endif
    assert(u_signed <= read_took);       /* MISSING, on the incoming link */
    assert(passed <= d_took);            /* MISSING, on the outgoing one: D can only take more before it signs */
    assert(d_signed <= passed + unsure); /* SURPLUS, on the outgoing one */
    step = SIGNED
  }
}
