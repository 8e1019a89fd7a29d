# Harrowgate, in turn with 0.4.0

640 processes on 32 quiet virtual cores of an EPYC. The two programs took turns, on the same seeds. No run blamed a correct router, disputed an epoch, or left a router that did not seal.

## Even hosts

`bench/crowded`, with the seed fixed. The later program is 8aba3c86.

| seed | program | bypassed, s | excluded, s | named, s | outage, s | lost, % | worst stream's settled loss, % | packets/s | missed |
|---|---|---|---|---|---|---|---|---|---|
| 7101 | 0.4.0 | 0.33 | 0.77 | 2.7 | 2 | 3.3 | 1.7 | 19,138 | outage |
| | later | 0.25 | 0.95 | 1.3 | 1 | 2.9 | 9.3 | 19,226 | |
| 7102 | 0.4.0 | 0.57 | 1.09 | 2.4 | 1 | 3.6 | 3.1 | 19,082 | |
| | later | 0.35 | 1.01 | 2.2 | 1 | 6.5 | 3.9 | 18,314 | the rate |
| 7103 | 0.4.0 | 0.30 | 0.87 | 1.7 | 1 | 3.4 | 4.5 | 19,082 | control traffic |
| | later | 0.40 | 1.33 | 2.5 | 1 | 3.6 | 5.0 | 19,077 | |

The CPU time is within 1%. The run that missed the rate waited 76 s for its hypervisor, against 19 to 40 s in the others.
The settled loss is higher in all three pairs, and exclusion later in two. Neither is traced.

## Uneven hosts

The cores are cut into 16 hosts, and three lose half of their time until second 35. The rate is 11,000 packets/s, and the dead time 250 ms. The later program is f373f33d.

| seed | program | bypassed, s | excluded, s | outage, s | lost, % | sound things called `unstable` |
|---|---|---|---|---|---|---|
| 7201 | 0.4.0 | 24 | 24 | 26 | 25 | 6 |
| | later | 3.0 | 13 | 26 | 22 | 0 |
| 7202 | 0.4.0 | 6.6 | 19 | 18 | 27 | 5 |
| | later | 32 | 32 | 30 | 25 | 0 |
| 7203 | 0.4.0 | 16 | 18 | 19 | 23 | 0 |
| | later | 2.5 | 15 | 22 | 16 | 0 |

Both [collapse](../bugs/open/slow-hosts-collapse.md), and nothing was done about that yet. The runs vary too much to rank the two.
