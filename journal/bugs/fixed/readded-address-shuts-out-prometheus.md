# readded-address-shuts-out-prometheus: no scrape was answered after the management address was added again

**State:** fixed.

**How it showed.** Found by a tester. An edge with no certified address had borrowed that of its management port. That address was flushed and added again, and no scrape was answered from then on.

**Cause.** The firewall asked `fib` whether the address is on the device that the scrape came by. `fib` sees only the first such device, which was now `tally0`.

**Fix.** [Such an address is borrowed only for NAT](../open/borrowed-address-takes-the-lans-multicast.md). For that case the firewall also names the devices that have the address.

**Test.** `test_so_it_does_after_an_edge_with_no_other_address...` in [test_who_reads_metrics.py](../../../tests/e2e/test_who_reads_metrics.py), with NAT and without. Both fail with 0.4.0. The tester's own script was not at hand.

**Cost.** A device that has lost the address may ask for one more second.

**Tried by a tester.** The change was read, and its test passed again. There was no script, and nothing else was tried.
