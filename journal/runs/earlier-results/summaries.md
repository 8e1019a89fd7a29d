# Segment summaries by themselves

From `bench/summaries.py`, in the simulator, on `one-customer.yaml`'s network: the worst of 3 seeds. Seconds from the first harmful packet until every correct router has excluded something that holds an attacker. The baseline's attackers know no cover.

| action | cover | in a row | summaries alone | with tallies and traces | threshold 2% |
| --- | --- | --- | --- | --- | --- |
| drop | none | 1 | 18.43 | 0.14 | never (100 innocent) |
| drop | none | 2 | 18.43 | 0.18 | never (73 innocent) |
| drop | lie | 1 | 18.42 | 0.14 | - |
| drop | lie | 2 | 18.42 | 0.14 | - |
| drop | wire | 1 | 18.42 | 18.43 | - |
| drop | wire | 2 | 18.44 | 18.43 | - |
| drop | restart | 1 | 3.13 | 24.75 | - |
| drop | restart | 2 | 4.12 | 24.43 | - |
| drop | silence | 1 | 23.34 | 23.34 | - |
| drop | silence | 2 | 23.34 | 23.34 | - |
| drop | congestion | 1 | never | never | - |
| drop | congestion | 2 | never | never | - |
| alter | none | 1 | 8.39 | 0.18 | 5.43 (263 innocent) |
| alter | none | 2 | 8.39 | 0.18 | 5.48 (210 innocent) |
| alter | lie | 1 | 13.29 | 0.10 | - |
| alter | lie | 2 | 13.23 | 0.13 | - |
| alter | wire | 1 | 23.25 | 0.10 | - |
| alter | wire | 2 | 18.21 | 0.13 | - |
| alter | restart | 1 | 3.13 | 26.32 | - |
| alter | restart | 2 | 4.13 | 28.28 | - |
| alter | silence | 1 | 23.34 | 23.34 | - |
| alter | silence | 2 | 23.34 | 23.34 | - |
| alter | congestion | 1 | never | 0.10 | - |
| alter | congestion | 2 | 28.23 | 0.13 | - |
