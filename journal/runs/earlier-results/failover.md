# Failover, beside FRR's OSPF with BFD

`sudo scripts/bench failover --repeats 9` at `6d53d5e5`, about ten minutes, on two or three cores of a busy virtual machine.

Plain `tallyd` has its defaults, and FRR has BFD at 3 x 50 ms. Each trial has a fresh mesh of six routers in network namespaces, with no added delay.
1,000 UDP packets a second go each way over a - p - q - z, and a TCP flow from a writes as often. The longest gap at the receiver, in ms, as median / worst of nine trials:

| fault | Tallymesh, UDP | UDP back | TCP | FRR, UDP | UDP back | TCP |
|---|---|---|---|---|---|---|
| p is killed | **43 / 46** | **43 / 46** | **45 / 49** | 129 / 158 | 130 / 158 | 269 / 272 |
| p is paused | **42 / 49** | **42 / 74** | **44 / 271** | 132 / 149 | 133 / 149 | 267 / 272 |
| p - q is cut | **42 / 47** | **42 / 47** | **44 / 48** | 153 / † | 153 / † | 268 / † |
| it is cut from p to q only | **43 / 47** | not hit | **44 / 62** | 133 / 154 | not hit | 268 / 272 |

† In a few trials FRR's hosts were left with no route, and the senders stopped. Those gaps are not known.

FRR's kernel would go on forwarding, so its kill and its pause both silence the whole host. The carrier stays up in every fault, as behind a switch.

## With no fault

`sudo scripts/bench failover --calm 600 --bulk-mbps 300`: ten minutes, 18.9 million packets, all six routers and their customers on two cores that other work shared.

| link failures | verdicts | silences | backups taken | reordered | UDP packets lost | longest gap |
|---|---|---|---|---|---|---|
| 0 | 0 | 1 | 1 | 0 | 49 of 1,200,000 | 70 ms |

Where the 49 were lost was not recorded.
