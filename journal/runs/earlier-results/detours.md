# Loss after a hub is convicted

From `bench/detours.py`, in the simulator, with long flows (`new_flows: 0.05`) and bursty customers. Each link is sized
to lose 1% of its own load, so there is little room. The router that carries the most transit drops packets openly and
is convicted. Loss is of all packets, from 25 to 35 s later.

*Shortest paths* and the *bound* are worked out for the same traffic as a fluid (`bench/fluid.py`), with no bursts and no
control traffic. No routing loses less than the bound. In brackets is the best routing that the linear program found, where
that is not the same. Where the bound is over 10%, a second row has every link larger by the factor *room*: the least that
brings the bound under 3%.

| map | seed | hub | room | shortest paths | bound | Tallymesh |
| --- | --- | --- | --- | --- | --- | --- |
| abilene | 1 | kansas-city | 1 | 38.4% | 29.1% | 34.3% |
| abilene | 1 | kansas-city | 3 | 1.4% | 1.4% | 1.9% |
| ladder | 1 | m4 | 1 | 50.3% | 43.2% | 47.4% |
| ladder | 1 | m4 | 8 | 0.0% | 0.0% | 0.4% |
| geant | 1 | de | 1 | 60.2% | 38.2% | 49.6% |
| geant | 1 | de | 3 | 18.7% | 0.0% | 0.7% |
| sprint | 1 | relay-md4093 | 1 | 25.9% | 10.0% | 14.5% |
| harrowgate | 1 | den-c2 | 1 | 16.6% | 0.0% | 3.2% |

At 8773bcb, with `--seeds 1`.
