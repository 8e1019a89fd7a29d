# silent-box-names-the-next

**State:** not reached.
**Known issue:** If two boxes at one depth send no ICMP, and one of them loses probes, the sound box behind it is named alone.

**How it showed.** A tester had one of two silent boxes drop 3%. With only one silent box, the silent hop was rightly listed.

**Cause.** `path_of` in `round.h` makes all silent boxes at one depth a single hop, which every path then seems to cross. The checker does the same.

**To try.** Tell silent hops apart by the answering hops around them, or always list a silent hop beside the one that is named.

**Test.** [Its script](../../../tests/finds/probes/silent-box-names-the-next) is expected to fail.
