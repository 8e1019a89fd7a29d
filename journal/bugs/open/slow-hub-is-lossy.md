# slow-hub-is-lossy

**State:** not reached.
**Known issue:** If a hub with `batch_ms` gets half of the CPU that it needs for 4 s, its segments can become `lossy` for ten minutes, and sometimes the hub too. An outright pause gives no verdict.

**How it showed.** A tester showed it on eleven routers. It is the cause of most verdicts of [collapse-at-640](collapse-at-640.md). With default settings it took 10 to 25 s of stalls, and showed in 3 runs of 12.

**Cause.** The hub still sends, so its links stay up for seconds while its neighbours give datagrams up. A failure is credited only with the 1 to 1.5 s before it, and one summary with the rest is enough for a verdict.

**To try.** Let the first datagram whose receipt is overdue fail the link, so that all loss falls within an outage's credit. In a short trial that ended the segments' verdicts. But the hub no longer rode out stalls of 0.6 to 1 s, so it needs a longer hold-down too.

**Test.** [Its script](../../../tests/finds/cables/slow-hub-is-lossy) is expected to fail.
