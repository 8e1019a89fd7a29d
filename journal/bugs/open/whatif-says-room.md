# whatif-says-room: `tally whatif --lose` of an edge gives `lost_mbps` 0, though all its traffic is lost

**State:** not reached.
**Known issue:** For a lost edge, `tally whatif` lists that router's own traffic among the `losses`, but gives `lost_mbps` 0, says that there is room and exits with 0.

**How it showed.** [The check from outside](../../runs/last-check-0.4.0-outside.md) of 0.4.0 noted it, as meant. But a script that reads the sum is misled.

**Cause.** `Outlook::lost_bps` leaves out what no routing could save.

**To try.** Count it in the sum, and give what routing could save a key of its own.

**Test.** `test_whatif_counts_the_traffic_of_a_lost_edge_as_lost` is expected to fail.
