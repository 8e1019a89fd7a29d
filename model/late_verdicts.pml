/* The exception to the epoch rule: late declarations do not spoil an epoch if their authors are lossy on the word of
 * others, and nothing that they could say would name another router. Do two routers that seal under it still agree?
 *
 * epochs.pml shows that flooding gives each router, by T + DELTA, whatever the other had by T. So where the two hold
 * different versions of an author's slots, that author was late at one of them. This model takes that as given, and
 * tries every such pair of ledgers, for two authors (0 and 1) and a third router (2).
 *
 * ONE_AT_A_TIME    test each late author alone, with the other as it stands
 * NOT_OVERRULED    do not ask that the authors be lossy already
 * NO_WORST_CASE    do not ask whom their words could name
 */
#define F 2

/* What one author says, as bits: which routers its segments hold, and whether it has any segment at all. */
#define ANY 8
#define against(says, r) ((says) >> (r) & 1)
#define WORST 15

byte given[3]; /* how many other routers it takes to explain what the rest of the mesh says of each */
byte says[4];  /* by holder, then author */
byte late[2];  /* by holder: a bit for each author */

/* An author explains all its own segments, so it adds at most one against any other router. Against itself it can add
 * as many as it likes. A lossy router's own segments are not listed. */
#define adds(word, author, r) (against(word, r) * ((author) == (r) -> F + 1 : 1))
#define lossy(a, b, r) (given[r] + adds(a, 0, r) + adds(b, 1, r) > F)
#define listed(word, a, b, r) ((word) != 0 && !lossy(a, b, r))
#define set(a, b) (lossy(a, b, 0) | lossy(a, b, 1) << 1 | lossy(a, b, 2) << 2 | \
                   listed(a, a, b, 0) << 3 | listed(b, a, b, 1) << 4)

byte sealed[2]; /* 0 if it skips */
hidden byte least0, least1, worst0, worst1, holder;
hidden byte is_harmless;

inline test(doubted) {
  least0 = ((doubted) & 1 -> 0 : says[2 * holder]);
  least1 = ((doubted) & 2 -> 0 : says[2 * holder + 1]);
  worst0 = ((doubted) & 1 -> WORST : least0);
  worst1 = ((doubted) & 2 -> WORST : least1);
#ifndef NOT_OVERRULED
  is_harmless = is_harmless && (!((doubted) & 1) || lossy(least0, least1, 0)) &&
                (!((doubted) & 2) || lossy(least0, least1, 1));
#endif
#ifndef NO_WORST_CASE
  is_harmless = is_harmless && lossy(least0, least1, 2) == lossy(worst0, worst1, 2) &&
                ((doubted) & 1 || lossy(least0, least1, 0) == lossy(worst0, worst1, 0)) &&
                ((doubted) & 2 || lossy(least0, least1, 1) == lossy(worst0, worst1, 1));
#endif
  skip
}

init {
  byte i, choice;
  atomic {
    for (i : 0 .. 2) {
      select(choice : 0 .. F + 1);
      given[i] = choice
    }
    for (i : 0 .. 3) {
      if
      :: says[i] = 0
      :: says[i] = ANY
      :: says[i] = ANY | 1 << 1 - i % 2
      :: says[i] = ANY | 4
      :: says[i] = WORST
      fi
    }
    for (i : 0 .. 1) { /* for each author, where it was late */
      select(choice : 0 .. 3);
      choice = (choice == 0 && says[i] != says[2 + i] -> 1 : choice);
      late[0] = late[0] | (choice & 1) << i;
      late[1] = late[1] | (choice >> 1) << i
    }
    skip
  }
  d_step {
    for (holder : 0 .. 1) {
      is_harmless = true;
#ifdef ONE_AT_A_TIME
      test(late[holder] & 1);
      test(late[holder] & 2);
#else
      test(late[holder]);
#endif
      sealed[holder] = (is_harmless -> 32 | set(says[2 * holder], says[2 * holder + 1]) : 0)
    }
    assert(sealed[0] == 0 || sealed[1] == 0 || sealed[0] == sealed[1])
  }
}
