# Two neighbours agree with each other on a wrong time, and too few others are there to outvote them.
name: two-boot-together-with-wrong-clocks
seed: 1
duration_s: 50
protocol: {k: 2, max_compromised: 3}
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 2}
    - {ends: [b, c], cost: 1, delay_ms: 2}
    - {ends: [c, d], cost: 1, delay_ms: 2}
    - {ends: [a, e], cost: 9, delay_ms: 2}
    - {ends: [e, d], cost: 9, delay_ms: 2}
    - {ends: [e, b], cost: 9, delay_ms: 2}
    - {ends: [e, c], cost: 9, delay_ms: 2}
traffic:
  pps_per_router: 100
  streams: [{name: across, customer: across, from: a, to: d, pps: 100}]
events:
  - {at_s: 2, clock_step: {routers: [b, c], by_ms: 30000}}
  - {at_s: 5, crash: [a, b, c, d, e], for_s: 0.1}
expect: {outage_s: 2}
