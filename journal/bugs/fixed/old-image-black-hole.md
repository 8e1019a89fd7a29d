# old-image-black-hole: a router from an image of before it had prefixes draws their traffic, and discards it

**State:** fixed.

**How it showed.** A tester read it in the code. In a test, a restored router took all traffic for a prefix away from a second egress that also serves it.

**Cause.** A router [follows its later certificate](old-image-cut-off.md), and so advertises that one's prefixes. But files without prefixes name no TUN device, and what such a router should deliver is discarded.

**Fix.** Its advertisement then says `cannot_deliver`, and ingresses give its prefixes to other owners, as for a router that is down. It still carries transit.

**Second fix.** `tallyd` says so whenever its files name no device, also after a reload. The lab's routers take their packets themselves, and are as before.

**Test.** `ARouterFromAnImageOfBeforeItHadPrefixes.*`, in `tests/hostile/old_image_test.cc`; and `test_open_edges.py -k device`, of which two fail without the second fix.

**Cost.** One more field, which older routers ignore. A liar gains nothing: it can already give up its prefixes by going down.
An image that had other prefixes has a device, and delivers to its host, whose routes may be as old.

**Second reader.** A tester restored a real router with real TUN devices, and all 50 packets went to the second egress; a reload with the latest files was refused, as it needs a restart.
But files from `customers: false` have prefixes and no device. With those the router drew all 50 and discarded them, and raised no alarm. `tally keygen` now refuses the pair: `test_keygen_certifies_no_prefixes_for_a_router_without_a_device`, in `tests/e2e/test_operators_files.py`.

A tester found the rewritten test stricter for `tally keygen`: it demands a refusal and no files. But `settings: {tun: ""}` still gets such files written. A real router without `tun` drew a prefix from its other owner, and none of 10 packets arrived.
That led to the second fix.
Two tests in `test_asking_does_no_harm.py` had used that pair to run without a device. They now say `tun: ""`, and their checks are unchanged.

A tester found that the second fix also takes those prefixes out of the check for `spoofed` sources, which reads the same table. On real routers, 20 of 20 packets from a third router reached a host in the name of the one without a device.
None did before the fix, nor with that router up or down. So the prefixes now stay in the table, and their owner counts as out of reach: `test_no_router_speaks_to_a_host_from_the_address_of_another`.
For the same reason `test_asking_does_no_harm.py` no longer noticed a router that built that table anew for each question. Its new `test_nor_if_their_owners_have_devices` does.
Another tester sent packets in the name of a real router without a device, after the last mend: all 20 were dropped as spoofed, and the sender's own arrived.
