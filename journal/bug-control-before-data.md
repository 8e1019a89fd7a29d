# control-before-data: reports and traces could black out a link

**State:** partly fixed.
**Known issue:** Flooded records go before customers' packets without a cap, so a burst of them stops a link of a few hundred kbit/s for seconds; and on such a link a flood of large traces can cost customers a fifth of their packets.

**How it showed.** A stream that needed a third of a distant link lost everything, and sound segments became `lossy`: to 200 junk reports a second on
250 kbit/s, and to 15 traces a second that each quoted a whole packet on 1 Mbit/s. Convicted routers could do it too.

**Cause.** Reports went first for at least 32 KiB/s, whatever the link. Traces had no cap on a link at all.

**Fix.** Reports and markers go first for at most a quarter of a link. Summaries and traces together get a quarter, with their datagrams' headers,
while packets wait or for 30 s after an overflow. They wait in lines that take turns, and enter the control stream only as it runs dry, so the stream
has no lanes any more.

**What is left.** Flooded messages. Not yet attempted: a cap would hold records back, and epochs agree only if those cross the mesh in 3 s.
And a trace that has begun goes before data to its end, which on a very thin link is longer than a packet may wait. Not yet attempted: smaller chunks there, with packets between them.

**Test.** `JunkReports` and `JunkTraces` in tests/hostile/junk_control_test.cc, and `AnAskerWhoseQuestionsHoldLargePackets`, fail without the fix and
pass with it. In tests/hostile/lanes_test.cc, `LeavesPacketsTheirThirdBesideFloodedRecords` is expected to fail, and
`SendsARecordAndThenASummaryAheadOfTracesThatHaveNotBegun` replaces the stream's own test of that name, with the same order. The random scenarios now
draw the attackers that first showed this, and `fuzz-53` holds. Its links of 88 kbit/s are overloaded anyway, and on 16 other seeds it fails twice.

**Cost.** On a thin, full link traces and summaries take longer. A flood of traces still causes one short overflow every 30 s: 0.4% of the stream on 1
Mbit/s.

**Second reader.** There were two caps on traces at first, and they are now this one. Neither counted headers: with either form `fuzz-53` failed on 6
of 16 seeds, and with headers on 2. Sound segments were `lossy` 3 times in those 16 runs, against 1 and 2. The lines also had [no bound on their
memory](bug-waiting-memory.md).
Another reader tried thinner links. A flood of traces gave no `lossy` segment, but cost the stream 10% on 100 kbit/s, and 18% on 250 kbit/s with datagrams of 9,000 bytes:
`JunkTracesOfTheLargestSize` is expected to fail. Three bugs were planted (traces before summaries, all admitted at once, kept packets unseen), and lanes_test.cc caught each.
