# Checks that measure, and ask only for what is possible

## The checker believed the scenario

It owed an exclusion when the attack's `rate`, times its duty, came to 2%. For an attacker that picks its moments it
counted the named victim's streams, and with no victim named it found 0. `hoard` excused everything else in its attack, and
so did a rest of over 10 s. Any `excluded` event would do, even one that was lifted at once, and `congested` is such an event.

Now the host of each attacker writes down, for each second and segment, what crossed it and what it destroyed.

| choice | taken | not taken |
|---|---|---|
| What to count | Every packet, copies and junk too. That takes no keys | Only customers' packets. It needs a key exchange for each pair of routers, which the simulator charges to the router: the runs would change |
| Whose 2% | The attackers' as a whole, and at least 10 packets | Each segment's: one lost packet is 10% of a thin one |
| "For 30 s" | 2% of those 30 s, and harm again in the next 10 | Any 30 s that average 2%: one crash is that. No lull over 10 s, as before: `pulse` passed |
| 2% of one customer | The old rule stays beside the new | Measuring it: by chance half of all attacks at 2% fall short |
| "Above the floors" | The victims' whole load on the segment, protected or not | Only what was protected: a router that protects nobody would always be excused |
| "Really full" | The attacker's own queue was, for most of the harm. A link to an accomplice counts as full, since no correct router can tell | What the far end saw: that is the router's own rule, and the check would agree with it whatever it was |

Of 5,500 random runs of the prototype, the new rule failed three that the old one passed. In seed 1364 a router altered 5% of its
transit for 70 s, and had been excused because it hoarded too. In 11765 victims stayed with an attacker that named none and spared protected packets. In 11449 the rule was wrong: every router was down for 12 s
of the 30. Time in which nothing crosses the attacker now breaks a spell.

A correct router that is `congested` must have dropped more than the four packets that are always allowed. About one run in
300 failed that, and so did `rolling-upgrade`: a router that had restarted supposed the worst.

**Taking `congested` for an exclusion had made false failures too.** The fair share sent other traffic round such routers, and
so owed the stream more than there was. Of the first 1,000 seeds, 14 failed; without that mistake, 2 of those did.

## Two things that no router can give

**A packet in every 4 s, from a share of 1%.** A hundred streams of 20 packets/s cross one link that carries 18. In 4 s that is 72
packets, so 28 streams get none, whatever the router does. The old check failed that run about 200 times. An outage now counts once the
fair share would have brought a packet in 999 cases of 1,000: seven packets' worth, which is 4 s at 9% of 20 packets/s, and
35 s at 1%. A threshold of one packet's worth would fail a fair queue in one such spell of three, as a router in transit cannot tell flows apart.
Near a fault the check of recovery leaves nothing to chance, since the share overlooks paths that have just come back.

**More than a fair share, beside junk.** A stream that could fill a link alone gets 40.6% beside a correct ingress's bulk, and
passes. Beside an attacker's junk it gets 40.6%, and failed. The hub cannot tell the two apart. Now a router that runs `hog` or
`greed` counts as one more ingress on every link. It does not take room: a stream within its share must still lose nothing.

A wrong guess was that this would explain the random runs in which a stream is silent for 4 s beside `interrogate` or `greed`
(seeds 238, 1085 and 10052). Their shares were 14% or more. They still fail, and the fault is the router's.

## They can fail

`scripts/planted-bugs` catches each of these.

| bug | the check that sees it |
|---|---|
| `free-outages` | The measured share, on `pulse` |
| `no-probation` | An exclusion must stand for 10 s |
| `no-floors` | `congested` will not do within the floors |
| `overflow-unseen` | Nor on a link that is not full |
| `congested-for-nothing` | A correct router must have dropped something |
| `first-line-free` | A share of 1% is silent for 35 s |
| `one-line-for-all` | Junk takes more than its share |
