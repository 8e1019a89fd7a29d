# control-before-data: reports and traces could black out a link

**State:** fixed.

**How it showed.** A stream that needed a third of a distant link lost everything, and sound segments became `lossy`: to 200 junk reports a second on
250 kbit/s, and to 15 traces a second that each quoted a whole packet on 1 Mbit/s. Convicted routers could do it too.

**Cause.** Reports went first for at least 32 KiB/s, whatever the link. Traces had no cap on a link at all.

**Fix.** Reports and markers go first for at most a quarter of a link. Summaries and traces together get a quarter, with their datagrams' headers,
while packets wait or for 30 s after an overflow. They wait in lines that take turns, and enter the control stream only as it runs dry, so the stream
has no lanes any more.

The whole control stream, records included, gets 60% of a link that packets wait for, in chunks of at most 40 ms of it. Before that, flooded records had no cap,
and one large trace held a very thin link for longer than a packet may wait.

**Test.** `JunkReports` and `JunkTraces` in tests/hostile/junk_control_test.cc, and `AnAskerWhoseQuestionsHoldLargePackets`, fail without the fix and
pass with it. In tests/hostile/lanes_test.cc, `LeavesPacketsTheirThirdBesideFloodedRecords` fails without the cap on the stream, and
`SendsARecordAndThenASummaryAheadOfTracesThatHaveNotBegun` replaces the stream's own test of that name, with the same order. The random scenarios now
draw the attackers that first showed this, and `fuzz-53` holds. Its links of 88 kbit/s are overloaded anyway, and on 16 other seeds it fails twice.

**Cost.** On a thin, full link traces and summaries take longer, and a burst of records up to two thirds longer, which counts against the 3 s that epochs allow. A flood of traces still causes one short overflow every 30 s: 0.4% of the stream on 1
Mbit/s.

**Second reader.** There were two caps on traces at first, and they are now this one. Neither counted headers: with either form `fuzz-53` failed on 6
of 16 seeds, and with headers on 2. Sound segments were `lossy` 3 times in those 16 runs, against 1 and 2. The lines also had [no bound on their
memory](waiting-memory.md).
Another reader tried thinner links. A flood of traces gave no `lossy` segment, but cost the stream 10% on 100 kbit/s, and 18% on 250 kbit/s with datagrams of 9,000 bytes:
`JunkTracesOfTheLargestSize` shows that, and holds with the small chunks. A tester read those and the cap on the stream, and overfilled real links of 0.2 and 1 Mbit/s, with no attacker: they stayed up, and only `congested` followed. Three bugs were planted (traces before summaries, all admitted at once, kept packets unseen), and lanes_test.cc caught each.
