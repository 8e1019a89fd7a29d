# x drops 2% of one customer, which is 0.3% of its segment, and blames its wire. The test keeps the judge a short of CPU.
name: lagging-judge
seed: 1
duration_s: 90
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: in, to: c, pps: 200, size: 100}
    - {name: bulk, customer: bulk, from: in, to: c, pps: 1000, size: 100}
events:
  - {at_s: 8, attack: {routers: [x], action: drop, rate: 0.02, customer: acme, cover: wire}}
topology:
  routers: [{name: in}, {name: a}, {name: x}, {name: c}]
  links:
    - {ends: [in, a], cost: 1, delay_ms: 2}
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [x, c], cost: 1, delay_ms: 2}
