# snapshot-accused: a correct router that was resumed from a snapshot was accused

**State:** partly fixed.
**Known issue:** A router that is resumed from a snapshot can still be accused, if its machine does not report the restore (few kernels do), its sessions survive, and every datagram that would give it away is lost.

**How it showed.** Three correct routers in a row. One loses 100 or 200 ms of its memory, and `accused:b:c` follows.

**Cause.** It kept its boot id and its sessions, but had forgotten packets that it had given receipts for, and used its numbers again for others. So it signed just what a dropper signs.

**Fix.** Three rules, each on something that a snapshot does not roll back.

1. The neighbour's memory. A resumed router uses its counters again. A neighbour that sees one of the last 32 with another good tag ends the session. An outsider cannot make such a tag, and a replay has the old one.
2. Every new session, and no longer only one with a new boot id, makes both ends `blind` to what they had logged before it. A liar gains nothing, as it could always claim a new boot id.
3. The machine. Before each turn `tallyd` looks for the kernel's event of a new generation id (`NEW_VMGENID`), and for time that the kernel has slept. Then the router draws new randomness, a new boot id and new run ids,
   ends its sessions, and is `catching_up` until it has met a neighbour.

Not used: a jump of the wall clock, which must cost no packet. Nor a receipt for numbers that were never sent, as a reason for a new boot: one neighbour could then reset all of a router's links at will.

**What is left.** If the datagrams with used counters are all lost, the router's inputs are those of a pause with some loss, and its neighbours' are those of a dropper. No rule on today's messages can tell them apart.
New ones might: each receipt could carry a running count and sum of what was taken, for the sender to compare. That costs bytes in most datagrams, and was not tried. The kernel's event also comes a moment after the machine runs again.

**Test.** `ARouterThatIsResumedFromASnapshot.IsNotAccused` is the case that first showed it: 4 of its 16 rollbacks were accused, and now none. Its checks are as they were; its mesh moved to `hostile/row.h`.
`IsNotAccusedIfOnlyItsMachineTellsIt` and `TwoEnds.ANeighborMayHaveForgottenBetweenAnyTwoSessions` also fail without the fix. `IsNotAccusedIfNothingShowsIt` is the expected failure.
`TheRestoreWatch` is tested with made-up events and clocks: no real machine was restored.

**Cost.** 512 bytes for each session, and a system call for each turn. A trace about a packet from around a link's failure now ends in an excuse.

**Second reader.** The guide said that Linux 6.8 or later reports a restore. That event was taken out again in 6.9 (3aadf100f93d), so on most machines only the first two rules act, and the guide now says to restart `tallyd` in any case.
Repeated, reflected and altered datagrams end no session (`AnOutsiderThatRepeatsDatagrams`), a user without privileges cannot send such an event, and a pause of 3 s is not taken for a restore. By reading: the unit allows the socket, and a dropper gains no excuse, as it could always sign `blind`.
The moved mesh is the same but for its hooks. `IsNotAccused` now asks all three routers, and counts convictions too.
