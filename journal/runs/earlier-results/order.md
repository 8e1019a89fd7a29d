# Where order is restored

From `bench/order.py`, on a busy machine. Each cell is of 3 runs of 15 s: Mbit/s as median and range; segments that TCP sent again; and
the 99th percentile, in ms, of another flow's round trip over the link that loses.

| path | wire loss | neither | at the egress | on the link |
| --- | --- | --- | --- | --- |
| short | 0.0% | 95 (95 to 96); 57; 35 | 95 (95 to 96); 49; 39 | 95 (95 to 96); 100; 40 |
| short | 0.2% | 96 (95 to 96); 35; 24 | 95 (95 to 96); 30; 21 | 96 (94 to 96); 53; 26 |
| short | 1.0% | 76 (55 to 96); 511; 17 | 89 (83 to 94); 5; 28 | 95 (94 to 95); 53; 42 |
| a short link of a long path | 0.0% | 94 (94 to 94); 58; 23 | 94 (93 to 94); 66; 25 | 94 (92 to 94); 72; 25 |
| a short link of a long path | 0.2% | 94 (79 to 94); 9; 21 | 94 (92 to 94); 15; 28 | 94 (91 to 94); 94; 26 |
| a short link of a long path | 1.0% | 93 (93 to 94); 29; 22 | 93 (91 to 94); 72; 32 | 94 (91 to 94); 83; 41 |
| long | 0.0% | 94 (93 to 94); 74; 72 | 94 (93 to 94); 50; 75 | 94 (89 to 94); 74; 72 |
| long | 0.2% | 54 (27 to 91); 74; 60 | 80 (56 to 92); 46; 101 | 88 (83 to 90); 101; 144 |
| long | 1.0% | 14 (13 to 26); 132; 108 | 32 (14 to 82); 3; 117 | 57 (54 to 68); 219; 176 |
