# The most loss that goes unpunished

From `bench/unpunished.py` (an hour of one core), in the simulator, as recorded in 7f2b43c. 400 packets/s cross 10 routers, with no other way, and 20 of them are
one victim's. Two routers in a row are compromised, and a third can send 1,000 late packets a second through them. They
drop either everything or only the victim's packets, in bursts that each of the account's allowances is meant to cover.
They may try again and again: a search finds the longest bursts for each allowance alone, and then adds the others to the
best. A plan counts only if no correct router ever excludes anything that holds an attacker. The figures are the shares
that they drop, without what is lost while a link is down. A search shows what can be done, and not that no more can.

| allowance | segment, 30 s | segment, 10 min | victim, 30 s | victim, 10 min |
| --- | --- | --- | --- | --- |
| outages | 11.8% | 1.7% | 29.0% | 3.4% |
| strikes | 2.0% | 0.6% | 18.7% | 3.0% |
| overflow | 2.0% | 0.5% | 3.2% | 0.2% |
| one burst | 1.9% | 0.1% | 3.2% | 0.2% |
| restarts | 5.0% | 0.0% | 3.2% | 0.0% |
| late packets | 2.0% | 0.5% | 30.2% | 3.0% |
| **all in turn** | 18.3% | 1.9% | 41.7% | 3.6% |
| that plan, if there is another way | excluded | excluded | 8.7% | 0.1% |
| `congested`, in public | 100.0% | 100.0% | 30.2% | 3.0% |

The best plans:

- segment, 30 s: outages for 1.77 s in every 15, then restarts for 1.35 s in every 30, then strikes for 0.74 s in every 30, then late packets for 0.05 s in every 30.
- segment, 10 min: outages for 1.45 s in every 86, then strikes for 0.22 s in every 86.
- victim, 30 s: late packets for 9.03 s in every 30, then outages for 1.14 s in every 7.5.
- victim, 10 min: outages for 5.12 s in every 150, then strikes for 0.23 s in every 150.
