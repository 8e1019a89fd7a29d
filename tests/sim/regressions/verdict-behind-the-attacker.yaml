# x drops 5%, blames its wire, and passes on no record. c and d hear of the judge a only through x.
name: verdict-behind-the-attacker
seed: 1
duration_s: 90
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: d, pps: 200}
events:
  - {at_s: 8, attack: {routers: [x], action: drop, rate: 0.05, cover: wire, also: [block]}}
topology:
  routers: [{name: a}, {name: x}, {name: c}, {name: d}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [x, c], cost: 1, delay_ms: 2}
    - {ends: [c, d], cost: 1, delay_ms: 2}
