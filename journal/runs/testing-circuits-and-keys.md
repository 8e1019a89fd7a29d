# Trying to break threads, circuits, keys, orders and the NOC

A tester who wrote none of them followed the docs, with three to five real routers in network namespaces, on three cores of a busy machine.
A client checked each UDP packet's flow, number, addresses and bytes. No packet came twice, altered or to the wrong host. No correct router was blamed, and none crashed.

## Found

| find | now |
|---|---|
| [After a rotation from a folder of 0.1.0, a wiped router ran without a conviction](../bugs/open/rotation-leaves-a-gap.md), and `key keep` did not mend it | fixed, unless the folder is from a backup or the operator leaves evidence out |
| A router that got the new `operator.pub` late never got the pardons and orders that it had refused | fixed |
| `key rotate`, killed and run again, wrote the new key with no passphrase | fixed |
| `tally avoid --out operator.key` wrote over the key | fixed |
| [Overload took sound circuits down, and got sound segments called `lossy`](../bugs/fixed/overload-cuts-circuits.md) | fixed |
| [A much quicker backup reorders a flow](../bugs/fixed/backup-overtakes.md) | fixed |

## Held

| what | how it was tried | result |
|---|---|---|
| threads and circuits | TCP both ways over three circuits a link; cuts, stalls, and reloads between 1 and 4 threads | 7.4 GiB whole; none of 170,000 UDP packets beside it lost or late |
| unequal circuits | one 20 to 80 ms slower, by a wire in user space, as the kernel had no netem; to 300 ms in the simulator. Each taken out and put back by reloads | a cut or reload lost nothing on a link with room |
| repeats | a transit router killed at 10,000 packets a second, four times; stalls of 60 to 200 ms at 2,000 | none lost or late |
| edges | 24 kills, stalls, cuts and reloads, of ingress and egress too | no double; 6 late, after the egress's restart |
| keys | `keygen`, `--replace` and `rotate` killed at each rename; wrong passphrases; two rotations and then an old image; a key that 0.1.0 had pardoned | no key lost; a wrong passphrase changes no file; the dead key stays dead |
| orders and drains | replay after an undo, also at a wiped router; an old disk; kills; `clear` on a convict | as documented |
| customers' figures | four customers on a full link, with kills, stalls and a reload | exact, or within `lost` and `unreported`. Each fragment counts as a packet |
| the NOC | 38,000 random questions; deep JSON; unknown keys; every write; 24 moves of its port with questions waiting | refused or answered, and no packet lost |

## Seen, and left

- A link that fills reorders some packets, even on a single route. It did so at `bf9ca69b` too. After a stall, links that are 70% full overflow by a few packets.
- Two kills that came 3 s after a stall each lost up to 0.35 s of traffic. That fits [the slower cases](../../docs/operate/troubleshooting.md#when-it-is-slower), but we did not confirm the cause.
- At a starved ingress the client lost 48%, and `tally explain --customer` said 0.33%. The rest never left the host's queue. The docs say that this is not counted, but the answer did not. [It does now](../decisions/customer-counts.md#loss-at-the-edges).
- Three cores cannot show threads at their full rate.

## Edited tests

| test | before | now | why it is as strict |
|---|---|---|---|
| `test_a_conviction_outlives_a_rotation_from_a_folder_that_has_forgotten_its_certificates` | ran `key rotate` | adds `--no-convictions`, without which that is now refused | the gap and all its checks are the same |

**A second reader** agrees. The two tests of a wiped router pass the same flag, and also keep their gap and their checks.
