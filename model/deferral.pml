/* The exception to the epoch rule: the records of a source that is deferred do not spoil an epoch by coming late, and
 * may be held back. Do two routers that seal under it still agree?
 *
 * epochs.pml shows that flooding gives each router, by T + WAIT, whatever the other had by T. So where the two hold
 * different versions of an author's slots, that author was late at one of them, or a relay has held its records back.
 * This model takes that as given, and tries every such pair of ledgers, for two authors (0 and 1) and a third source (2).
 *
 * F=1              with the default, 2, both authors may be late at once
 * NOT_DEFERRED     do not ask that a late author be deferred
 * NO_WORST_CASE    do not ask of whom a late author may have complained elsewhere
 * ANY_NUMBER       let more than F authors be late (with F=0, as the counterexample takes 2F + 2 authors)
 * ALL_COUNT        count the complaints of discredited authors too
 * JUDGED_COUNT     count the complaints of an author that a judge leaves out
 * JUDGES_JUDGED    let a judge leave another judge out
 * ANY_JUDGE        believe a judge that is discredited
 * HOLD_FREELY      a relay holds records back whenever its budget is used up
 */
#ifndef F
#define F 2
#endif

/* Why the two holders may differ on an author. */
#define SAME 0
#define LATE_AT(holder) (1 << (holder)) /* or at both */
#define HELD 4

byte given[3]; /* complaints of each source by the rest of the mesh, which both hold */
byte says[4];  /* by holder, then author: a bit for each source that it complains of */
byte why[2];   /* by author */
byte judged;   /* a bit for each source of which one of those is a judge of this epoch */
bit is_judge;  /* author 0 */

#define word(author, source) (says[2 * holder + (author)] >> (source) & 1)
#define is_late(author) ((why[author] & LATE_AT(holder)) != 0)
#define complaints(source) (given[source] + word(0, source) + word(1, source))
#ifdef ALL_COUNT
#define counts(author) (!is_judged(author))
#elif defined(JUDGED_COUNT)
#define counts(author) (complaints(author) <= F)
#else
#define counts(author) (complaints(author) <= F && !is_judged(author))
#endif
#define defers(source) (given[source] + (counts(0) && word(0, source)) + (counts(1) && word(1, source)) > F)
#ifdef NO_WORST_CASE
#define at_worst(source) complaints(source)
#else
#define at_worst(source) (given[source] + (word(0, source) || ((source) != 0 && is_late(0))) + \
                          (word(1, source) || ((source) != 1 && is_late(1))))
#endif
#ifdef ANY_JUDGE
#define judges is_judge
#else
#define judges (is_judge && complaints(0) <= F)
#endif
#ifdef JUDGES_JUDGED
#define is_immune(source) false
#else
#define is_immune(source) ((source) == 0 && is_judge)
#endif
#define is_judged(source) (!is_immune(source) && \
                           ((given[source] > 0 && judged >> (source) & 1) || (judges && word(0, source))))
#define left_out(source) (defers(source) || is_judged(source))
/* A router looks only at the sources of which it holds a complaint. */
#define in_doubt(source) (complaints(source) > 0 && at_worst(source) > F && !left_out(source))
/* An author's verdicts are in the seal unless it is deferred. They differ wherever they may. */
#define verdicts(author) (!left_out(author) && why[author] != SAME && holder == 1)

/* A relay holds back only what it sees deferred, and passes those complaints on in its place. */
#ifdef HOLD_FREELY
#define may_hold(author) true
#else
#define may_hold(author) (given[author] + (why[1 - (author)] != HELD && word(1 - (author), author)) > F)
#endif

byte sealed[2]; /* 0 if it skips */
hidden byte holder, may_seal, is_held_rightly;

init {
  byte i, choice;
  atomic {
    for (i : 0 .. 2) {
      select(choice : 0 .. F + 1);
      given[i] = choice
    }
    for (i : 0 .. 3) {
      select(choice : 0 .. 3);
      says[i] = (choice & 1) << (1 - i % 2) | (choice & 2) << 1
    }
    for (i : 0 .. 1) {
      select(choice : SAME .. HELD);
      why[i] = (choice == SAME && says[i] != says[2 + i] -> LATE_AT(0) : choice)
    }
    select(judged : 0 .. 7);
    select(choice : 0 .. 1);
    is_judge = choice;
    d_step {
      is_held_rightly = 0;
      for (holder : 0 .. 1) {
        is_held_rightly = is_held_rightly | (why[0] != HELD || may_hold(0)) | (why[1] != HELD || may_hold(1)) << 1;
        may_seal = !in_doubt(0) && !in_doubt(1) && !in_doubt(2);
  #ifndef NOT_DEFERRED
        may_seal = may_seal && (!is_late(0) || left_out(0)) && (!is_late(1) || left_out(1));
  #endif
  #ifndef ANY_NUMBER
        may_seal = may_seal && is_late(0) + is_late(1) <= F;
  #endif
        sealed[holder] =
            (may_seal -> 32 | left_out(0) | left_out(1) << 1 | left_out(2) << 2 | verdicts(0) << 3 | verdicts(1) << 4 : 0)
      }
      assert(is_held_rightly != 3 || sealed[0] == 0 || sealed[1] == 0 || sealed[0] == sealed[1]);
      /* So that there is one end state to store, and not millions. */
      for (i : 0 .. 3) {
        given[i % 3] = 0; says[i] = 0; why[i % 2] = 0; sealed[i % 2] = 0
      }
      judged = 0; is_judge = 0; choice = 0
    }
  }
}
