# A dropper on the only way hands its judge the summaries only in the 0.1 s for which it has itself called their link
# lossy. The judge finds its own verdict needless, and the dropper takes its word back.
name: f¢restall
seed: 22
duration_s: 100
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, wire_loss: 0.001}
traffic:
  pps_per_router: 200
  customers: 20
  new_flows: 0.05
  streams:
    - {name: acme, from: a, to: z, pps: 500}
events:
  - {at_s: 10, attack: {routers: [x], action: drop, rate: 0.1, customer: acme, cover: wire, also: [forestall], victims: [a]}}
expect: {bypass_s: .inf, unpunished_s: 40}
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}, {name: f}, {name: g}, {name: x}, {name: y}, {name: z}]
  links:
    - {ends: [a, b], cost: 10, delay_ms: 3}
    - {ends: [b, c], cost: 10, delay_ms: 3}
    - {ends: [c, d], cost: 10, delay_ms: 3}
    - {ends: [d, e], cost: 10, delay_ms: 3}
    - {ends: [e, f], cost: 10, delay_ms: 3}
    - {ends: [f, g], cost: 10, delay_ms: 3}
    - {ends: [g, a], cost: 10, delay_ms: 3}
    - {ends: [a, x], cost: 10, delay_ms: 3}
    - {ends: [x, y], cost: 10, delay_ms: 3}
    - {ends: [y, z], cost: 10, delay_ms: 3}
