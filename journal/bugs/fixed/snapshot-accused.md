# snapshot-accused: a correct router that was resumed from a snapshot was accused

**State:** fixed.

**How it showed.** Three correct routers in a row. One loses 100 or 200 ms of its memory, and `accused:b:c` follows.

**Cause.** It kept its boot id and its sessions, but had forgotten packets that it had given receipts for, and used its numbers again for others. So it signed just what a dropper signs.

**Fix.** Three rules, each on something that a snapshot does not roll back.

1. The neighbour's memory. A resumed router uses its counters again. A neighbour that sees one of the last 32 with another good tag ends the session. An outsider cannot make such a tag, and a replay has the old one.
2. Every new session, and no longer only one with a new boot id, makes both ends `blind` to what they had logged before it. A liar gains nothing, as it could always claim a new boot id.
3. The machine. Before each turn `tallyd` looks for the kernel's event of a new generation id (`NEW_VMGENID`), and for time that the kernel has slept. Then the router draws new randomness, a new boot id and new run ids,
   ends its sessions, and is `catching_up` until it has met a neighbour.

Not used: a jump of the wall clock, which must cost no packet. Nor a receipt for numbers that were never sent, as a reason for a new boot: one neighbour could then reset all of a router's links at will.

**Second fix.** If the datagrams with used counters were all lost, none of that acted. Now a receipt counts only if both ends remember the same history, and a session in which they do not ends before anything is read or signed.

4. Forgotten receipts. A datagram's floor says that its sender has a receipt for all below, unless the footer gives a lower number, `covered`. A receiver that has not taken so much has been rolled back.
5. Forgotten datagrams. A receipt carries a running sum of checksums of all that it covers, which the sender compares with its own. A receipt for a number that was never sent ends the session too (that one only: no new boot id).
6. Every chunk of the control stream has room for both, so each question and summary comes after both checks. After a stall, summaries wait for one fresh receipt.
7. When a sender has given a datagram up, it cannot know whether that is in the sum. It takes the next sum on trust, and is `blind` toward that neighbour for the packets of that time.

Statements, summaries and evidence are unchanged. A dropper gains nothing: a false sum only resets its own link, and to withhold receipts only makes its neighbour `blind` on the link where it could sign `blind` itself.

**Third fix.** The checksum had no key, and read only the two ends of each frame, so a compromised ingress could make two packets that it took for one. It now reads every byte, under a key of the session's. Two histories then pass for one once in 2^32.

**Not shown.** By reading, a summary can leave unchecked if the router's clock was rolled back with it, and no datagram in the following second has room for a receipt. That was later [shown, and fixed](snapshot-summary-unchecked.md).

**Test.** `ARouterThatIsResumedFromASnapshot.IsNotAccused` is the case that first showed it: 4 of its 16 rollbacks were accused, and now none. Its checks are as they were; its mesh moved to `hostile/row.h`.
`IsNotAccusedIfOnlyItsMachineTellsIt` and `TwoEnds.ANeighborMayHaveForgottenBetweenAnyTwoSessions` also fail without the fix.
`IsNotAccusedIfNothingShowsIt` fails without the second fix, and so do 3 of the 30 cases of `IsNotAccusedWhereverItStandsOnTheWorstWire`, in which it is the ingress that has forgotten. Rules 6 and 7 have no test of their own.
`Repair.AnAckForABufferThatWasMadeToLookAlikeIsRefused` fails without the third fix.
`TheRestoreWatch` is tested with made-up events and clocks: no real machine was restored.

**Cost.** 512 bytes for each session, and a system call for each turn. A trace about a packet from around a link's failure now ends in an excuse.
The second fix adds 4 bytes to each receipt, 4 to datagrams just after one was given up, and three multiplications for each frame at each end of a link (not measured). For about 4 s after a link has lost a datagram beyond repair, traces across it end in an excuse, and that interval's summaries are repeats.
The third replaces those multiplications by a pass of GHASH over each datagram at each end of a link (61 ns for 1,400 bytes by itself; the rate of a flow was not measured again), and makes the protocol version 6, which does not speak to version 5.

**Second reader.** The guide said that Linux 6.8 or later reports a restore. That event was taken out again in 6.9 (3aadf100f93d), so on most machines only the first two rules act, and the guide now says to restart `tallyd` in any case.
Repeated, reflected and altered datagrams end no session (`AnOutsiderThatRepeatsDatagrams`), a user without privileges cannot send such an event, and a pause of 3 s is not taken for a restore. By reading: the unit allows the socket, and a dropper gains no excuse, as it could always sign `blind`.
The moved mesh is the same but for its hooks. `IsNotAccused` now asks all three routers, and counts convictions too.

A tester ran real routers for 140 s over wires with 1% and 15% loss, up to 30% duplicates, 60 ms of jitter and stragglers, and over wires that lose single datagrams beyond repair: no session ended, and nobody was accused. No real router was rolled back.
The dropper of `testbed/promises` no longer dropped: it spoiled a byte that the checksum covers, and so only reset its link. It now keeps the sum right (since the third fix, by spoiling the byte only after the sum is taken, and altering one before), and is convicted again.
Another ran the plays `split`, `liars` and `reboot` at version 6: the new dropper and alterer were named within the minute each time, and nobody else was. Each attack's first harm cost the victim a packet, and the rate and the checks are as they were. No real router was rolled back.
