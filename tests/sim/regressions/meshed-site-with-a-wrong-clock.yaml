# Each router of a fully meshed site found most of its neighbours on its own wrong time, so the site never came back.
name: meshed-site-with-a-wrong-clock
seed: 1
duration_s: 40
topology:
  routers: [{name: a0}, {name: b0}, {name: c0}, {name: d0}, {name: a1}, {name: b1}, {name: c1}, {name: d1},
            {name: a2}, {name: b2}, {name: c2}, {name: d2}]
  links:
    - {ends: [a0, b0], cost: 1, delay_ms: 0.1}
    - {ends: [a0, c0], cost: 1, delay_ms: 0.1}
    - {ends: [a0, d0], cost: 1, delay_ms: 0.1}
    - {ends: [b0, c0], cost: 1, delay_ms: 0.1}
    - {ends: [b0, d0], cost: 1, delay_ms: 0.1}
    - {ends: [c0, d0], cost: 1, delay_ms: 0.1}
    - {ends: [a1, b1], cost: 1, delay_ms: 0.1}
    - {ends: [a1, c1], cost: 1, delay_ms: 0.1}
    - {ends: [a1, d1], cost: 1, delay_ms: 0.1}
    - {ends: [b1, c1], cost: 1, delay_ms: 0.1}
    - {ends: [b1, d1], cost: 1, delay_ms: 0.1}
    - {ends: [c1, d1], cost: 1, delay_ms: 0.1}
    - {ends: [a2, b2], cost: 1, delay_ms: 0.1}
    - {ends: [a2, c2], cost: 1, delay_ms: 0.1}
    - {ends: [a2, d2], cost: 1, delay_ms: 0.1}
    - {ends: [b2, c2], cost: 1, delay_ms: 0.1}
    - {ends: [b2, d2], cost: 1, delay_ms: 0.1}
    - {ends: [c2, d2], cost: 1, delay_ms: 0.1}
    - {ends: [a0, b1], cost: 1, delay_ms: 15}
    - {ends: [a1, b2], cost: 1, delay_ms: 15}
    - {ends: [a2, b0], cost: 1, delay_ms: 15}
traffic:
  pps_per_router: 20
  streams:
    - {name: out, from: c0, to: d1, pps: 100}
    - {name: within, from: c0, to: d0, pps: 100}
events:
  - {at_s: 2, clock_step: {routers: [a0, b0, c0, d0], by_ms: 30000}}
  - {at_s: 5, crash: [a0, b0, c0, d0, a1, b1, c1, d1, a2, b2, c2, d2], for_s: 0.1}
expect: {outage_s: 3}
