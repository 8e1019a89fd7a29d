# lost-disk-ends-a-drain: what only one router stores is lost with its disk

**State:** not reached.
**Known issue:** A router that loses its disk is no longer drained, though `tally drain --keep` was confirmed, and its customers' counts and its record of who was hurt are gone.

**How it showed.** A second reader found it in the guide to recovery, as a limit. But the command had confirmed the drain, and a host whose disk is replaced is just the kind that has been drained. On real routers it comes back undrained.

**Cause.** Drains, counts, harm and notes of lapses are stored only by the router that they belong to.

**Lead.** Neighbours could keep a router's signed word of a lasting drain in the ledger, and hand it back. Counts would need a copy elsewhere; Prometheus has one if it scrapes them.

**Test.** `test_a_lasting_drain_outlasts_the_routers_disk` is expected to fail.
