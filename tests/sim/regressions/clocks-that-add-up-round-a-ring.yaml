# All routers rebooted with clocks that were near enough on every link but one. They were one island, so nobody stepped,
# each was its neighbours' median, so nobody slewed, and the only link with room stayed unused for good.
name: clocks-that-add-up-round-a-ring
seed: 1
duration_s: 60
protocol: {k: 2, max_compromised: 3}
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}, {name: f}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 2}
    - {ends: [b, c], cost: 1, delay_ms: 2, capacity_mbps: 0.5}
    - {ends: [c, d], cost: 1, delay_ms: 2}
    - {ends: [d, e], cost: 1, delay_ms: 2}
    - {ends: [e, f], cost: 1, delay_ms: 2}
    - {ends: [f, a], cost: 1, delay_ms: 2}
traffic:
  pps_per_router: 0
  streams: [{name: across, customer: across, from: a, to: f, pps: 500, size: 1000}]
events:
  - {at_s: 2, clock_step: {routers: [c, d], by_ms: 300}}
  - {at_s: 2, clock_step: {routers: [e, f], by_ms: 600}}
  - {at_s: 5, crash: [a, b, c, d, e, f], for_s: 0.1}
expect: {outage_s: 3}
