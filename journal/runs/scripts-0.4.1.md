# The testers' scripts for leaks and losses, on 0.4.1

A tester who wrote none of the fixes ran the scripts that first showed the gravest bugs of 0.4.0: those that leak, lose data or leave a customer dark.
Each ran once, unchanged, on the programs of 5e856063, six at a time on nine busy cores. Their controls were not run.

**28 of 29 hold.** Four on stores and counts ran again at 1c114d32, after two more mends of those, and hold. So do the three on attackers at 6842bd96, after one of steering. One run cannot show that a rare failure has gone. Bugs that were known only from the journal have no such script.

| script | result | its page is | note |
|---|---|---|---|
| [another-routers-disk-doubles-counts](../bugs/fixed/another-routers-disk-doubles-counts.md) | holds | fixed | |
| [birds-backup-route-beats-the-mesh](../bugs/fixed/birds-backup-route-beats-the-mesh.md) | holds | fixed | |
| [borrowed-address-takes-the-lans-multicast](../bugs/open/borrowed-address-takes-the-lans-multicast.md) | holds | open | The page stays open for hosts that still borrow |
| [confirm-forgets-the-mesh](../bugs/fixed/confirm-forgets-the-mesh.md) | holds | fixed | |
| [confirm-skips-a-repaired-router](../bugs/fixed/confirm-skips-a-repaired-router.md) | holds | fixed | |
| [crash-in-a-start-loses-a-discard](../bugs/fixed/crash-in-a-start-loses-a-discard.md) | holds | fixed | |
| [first-burst-is-refused](../bugs/fixed/first-burst-is-refused.md) | holds | fixed | None of 12,000 packets was lost, though the ingress counted one `no_route`, which was not traced |
| [guesses-pass-the-limit](../bugs/fixed/guesses-pass-the-limit.md) | holds | fixed | |
| [heirs-packets-are-spoofed](../bugs/fixed/heirs-packets-are-spoofed.md) | holds | fixed | |
| [holders-power-cuts-stop-the-copy](../bugs/fixed/holders-power-cuts-stop-the-copy.md) | holds | fixed | It counts 3,150 packets for 3,000: the script sends 150 beforehand |
| [hubs-outlast-the-search](../bugs/fixed/hubs-outlast-the-search.md) | holds | fixed | |
| [ipv6-churn-loses-a-last-resort](../bugs/fixed/ipv6-churn-loses-a-last-resort.md) | holds | fixed | |
| [loopback-takes-the-ipv6-discards](../bugs/fixed/loopback-takes-the-ipv6-discards.md) | **shows its bug** | fixed | 10 of 10 IPv6 packets left in the clear. The script does not run the package's watch, which is the fix. [A moment stays open](../bugs/open/loopback-opens-a-moment.md) with it too |
| [lost-folder-keeps-a-forgery](../bugs/fixed/lost-folder-keeps-a-forgery.md) | holds | fixed | |
| [many-customers-have-no-copy](../bugs/fixed/many-customers-have-no-copy.md) | holds | fixed | |
| [new-disk-forgets-ended-convictions](../bugs/fixed/new-disk-forgets-ended-convictions.md) | holds | fixed | |
| [old-pardons-stall-the-events](../bugs/fixed/old-pardons-stall-the-events.md) | holds | fixed | |
| [older-disk-says-a-customer-was-renamed](../bugs/fixed/older-disk-says-a-customer-was-renamed.md) | holds | fixed | |
| [older-ledger-loses-who-was-hurt](../bugs/fixed/older-ledger-loses-who-was-hurt.md) | holds | fixed | |
| [one-dropper-gets-its-victim-back](../bugs/fixed/one-dropper-gets-its-victim-back.md) | holds | fixed | |
| [order-confirmed-by-one-disk](../bugs/fixed/order-confirmed-by-one-disk.md) | holds | fixed | |
| [out-replaces-a-device](../bugs/fixed/out-replaces-a-device.md) | holds | fixed | |
| [pause-throttles-a-hub](../bugs/fixed/pause-throttles-a-hub.md) | holds | fixed | |
| [restart-in-ipv6-churn-misroutes](../bugs/fixed/restart-in-ipv6-churn-misroutes.md) | holds | fixed | |
| [rotation-spoils-probe-cases](../bugs/fixed/rotation-spoils-probe-cases.md) | holds | fixed | |
| [sender-never-gets-its-record-back](../bugs/fixed/sender-never-gets-its-record-back.md) | holds | fixed | |
| [stop-during-a-reading-opens-the-backup](../bugs/fixed/stop-during-a-reading-opens-the-backup.md) | holds | fixed | |
| [total-loss-is-void](../bugs/fixed/total-loss-is-void.md) | holds | fixed | |
| [two-droppers-black-out](../bugs/fixed/two-droppers-black-out.md) | holds | fixed | |
| [cloned-host-doubles-the-counts](../bugs/fixed/cloned-host-doubles-the-counts.md) | not run | fixed | No script was at hand |
| [failed-start-opens-the-backup](../bugs/fixed/failed-start-opens-the-backup.md) | not run | fixed | No script was at hand |
| [readded-address-shuts-out-prometheus](../bugs/fixed/readded-address-shuts-out-prometheus.md) | not run | fixed | No script was at hand |
