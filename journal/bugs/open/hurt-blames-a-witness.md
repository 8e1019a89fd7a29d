# hurt-blames-a-witness

**State:** not reached.
**Known issue:** After two alterers in turn, `tally explain` of the second lists the first's victims too. It also says that another verdict blames a correct router, which was only the first's witness.

**How it showed.** A tester had one router alter packets, pardoned it, and then had the router before it alter another customer's. The only verdict in force was right.

**Cause.** In `hurt.cc`, `is_timely` has no lower bound for proven harm, and `is_anothers` needs a place that a forgery lacks. `others_blamed_for` takes both ends of an accusation that was narrowed to a conviction.

**To try.** End an incident's harm at its pardon, and name only the convict of a narrowed accusation.

**Test.** [Its script](../../../tests/finds/detection/hurt-blames-a-witness) is expected to fail.
