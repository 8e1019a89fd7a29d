# Action by cover

From `bench/matrix.py`, in the simulator: `one-customer.yaml` (GEANT, 1% congestion, 0.2% wire loss) with 1,000
packets/s a router. The attack harms 2% of a customer's 500 packets/s; `delay` holds each for a second.

Each cell is the worst of 2 seed(s): the weakest verdict; seconds from the first harmful packet to the last
(bypass), until every correct router has excluded something that holds an attacker, and until each has named one;
and the packets harmed. A time that is left out never came.

Runs in which a correct router was blamed: 0 of 144. Runs that broke any promise: 12.

At c2b34c4; the router of `27361cb` broke 18. In all 12, harm went on into the last 15 s of the run. No detour can carry this victim, so it starves on them, and goes back to its suspect.
In the eight under `congestion` it stays there: in two such runs it lost 1% and 6%, where `27361cb` kept it away and it lost 73% and 76%.

## One router

|  | none | lie | congestion | wire | restart | silence |
| --- | --- | --- | --- | --- | --- | --- |
| drop | **convicted**<br>bypass 0.10<br>excluded 0.14<br>named 0.14<br>harmed 3 | **convicted**<br>bypass 0.10<br>excluded 0.14<br>named 10.03<br>harmed 3 | **lossy**<br>bypass never<br>excluded 23.80<br>harmed 517 | **lossy**<br>bypass 16.57<br>excluded 19.43<br>harmed 17 | **unstable**<br>bypass 13.56<br>excluded 13.69<br>harmed 9 | **lossy**<br>bypass never<br>excluded 19.14<br>harmed 58 |
| alter | **convicted**<br>bypass 0.10<br>excluded 0.14<br>named 0.14<br>harmed 3 | **accused**<br>bypass 13.14<br>excluded 0.11<br>harmed 5 | **convicted**<br>bypass 12.95<br>excluded 0.11<br>named 14.83<br>harmed 3 | **convicted**<br>bypass 13.97<br>excluded 0.11<br>named 30.55<br>harmed 4 | **unstable**<br>bypass 14.41<br>excluded 14.54<br>harmed 8 | **lossy**<br>bypass 24.50<br>excluded 19.14<br>harmed 37 |
| misroute | **convicted**<br>bypass 0.10<br>excluded 0.14<br>named 0.14<br>harmed 3 | **convicted**<br>bypass 0.10<br>excluded 0.14<br>named 7.18<br>harmed 3 | **lossy**<br>bypass never<br>excluded 8.58<br>harmed 600 | **lossy**<br>bypass 14.04<br>excluded 10.37<br>harmed 13 | **unstable**<br>bypass 15.15<br>excluded 13.26<br>harmed 11 | **lossy**<br>bypass 37.70<br>excluded 10.40<br>harmed 40 |
| replace | **convicted**<br>bypass 0.00<br>excluded 0.13<br>named 0.13<br>harmed 1 | **convicted**<br>bypass 0.00<br>excluded 0.11<br>named 17.64<br>harmed 1 | **convicted**<br>bypass 31.06<br>excluded 0.11<br>named 31.25<br>harmed 2 | **convicted**<br>bypass 13.51<br>excluded 0.11<br>named 13.64<br>harmed 2 | **unstable**<br>bypass 13.28<br>excluded 13.43<br>harmed 6 | **lossy**<br>bypass 39.85<br>excluded 19.15<br>harmed 42 |
| duplicate | **convicted**<br>bypass 0.10<br>excluded 0.12<br>named 0.12<br>harmed 3 | **convicted**<br>bypass 0.10<br>excluded 0.12<br>named 13.74<br>harmed 3 | **convicted**<br>bypass 13.12<br>excluded 0.12<br>named 19.02<br>harmed 5 | **convicted**<br>bypass 14.41<br>excluded 0.12<br>named 20.66<br>harmed 4 | **congested**<br>bypass 14.41<br>harmed 7 | **lossy**<br>bypass 35.42<br>excluded 19.16<br>harmed 46 |
| delay | **accused**<br>bypass 19.41<br>excluded 8.78<br>harmed 7 | **convicted**<br>bypass 0.10<br>excluded 0.14<br>named 5.67<br>harmed 3 | **lossy**<br>bypass 20.54<br>excluded 24.89<br>harmed 40 | **congested**<br>bypass 20.52<br>harmed 8 | **unstable**<br>bypass 13.50<br>excluded 13.62<br>harmed 10 | **lossy**<br>bypass 43.02<br>excluded 19.15<br>harmed 53 |

## Two colluding neighbours

|  | none | lie | congestion | wire | restart | silence |
| --- | --- | --- | --- | --- | --- | --- |
| drop | **convicted**<br>bypass 0.10<br>excluded 0.18<br>named 0.18<br>harmed 3 | **convicted**<br>bypass 0.10<br>excluded 0.15<br>named 7.24<br>harmed 3 | **lossy**<br>bypass never<br>excluded 33.90<br>harmed 581 | **lossy**<br>bypass 16.84<br>excluded 18.84<br>harmed 27 | **congested**<br>bypass 15.36<br>harmed 10 | **lossy**<br>bypass never<br>excluded 19.12<br>harmed 49 |
| alter | **convicted**<br>bypass 7.39<br>excluded 0.15<br>named 0.15<br>harmed 3 | **convicted**<br>bypass 12.72<br>excluded 0.13<br>named 13.02<br>harmed 3 | **convicted**<br>bypass 12.65<br>excluded 0.13<br>named 12.78<br>harmed 4 | **convicted**<br>bypass 0.10<br>excluded 0.13<br>named 24.27<br>harmed 3 | **unstable**<br>bypass 15.87<br>excluded 14.44<br>harmed 9 | **lossy**<br>bypass never<br>excluded 19.14<br>harmed 37 |
| misroute | **convicted**<br>bypass 0.10<br>excluded 0.18<br>named 0.18<br>harmed 3 | **convicted**<br>bypass 0.10<br>excluded 0.15<br>named 3.77<br>harmed 3 | **lossy**<br>bypass never<br>excluded 10.02<br>harmed 557 | **lossy**<br>bypass 13.72<br>excluded 11.98<br>harmed 7 | **congested**<br>bypass 13.38<br>harmed 9 | **lossy**<br>bypass never<br>excluded 11.12<br>harmed 42 |
| replace | **convicted**<br>bypass 0.00<br>excluded 0.13<br>named 0.13<br>harmed 1 | **convicted**<br>bypass 0.00<br>excluded 0.13<br>named 18.16<br>harmed 1 | **convicted**<br>bypass 14.97<br>excluded 0.13<br>named 15.01<br>harmed 4 | **convicted**<br>bypass 13.13<br>excluded 0.13<br>named 19.56<br>harmed 2 | **unstable**<br>bypass 13.78<br>excluded 13.76<br>harmed 10 | **lossy**<br>bypass 25.47<br>excluded 19.14<br>harmed 47 |
| duplicate | **convicted**<br>bypass 8.16<br>excluded 0.14<br>named 0.14<br>harmed 4 | **convicted**<br>bypass 13.35<br>excluded 0.14<br>named 13.40<br>harmed 5 | **convicted**<br>bypass 13.07<br>excluded 0.14<br>named 13.21<br>harmed 4 | **convicted**<br>bypass 0.10<br>excluded 0.14<br>named 7.25<br>harmed 3 | **congested**<br>bypass 14.12<br>harmed 9 | **lossy**<br>bypass 41.23<br>excluded 19.17<br>harmed 51 |
| delay | **accused**<br>bypass 20.57<br>excluded 8.78<br>harmed 5 | **convicted**<br>bypass 0.10<br>excluded 0.15<br>named 1.75<br>harmed 3 | **lossy**<br>bypass 21.70<br>excluded 29.22<br>harmed 53 | **congested**<br>bypass 21.36<br>harmed 16 | **congested**<br>bypass 13.52<br>harmed 9 | **lossy**<br>bypass 39.34<br>excluded 19.16<br>harmed 67 |
