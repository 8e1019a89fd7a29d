# Short and light, since sanitizers slow the routers severalfold, but with a verdict, a restart and a torn disk.
duration_s: 24
topology:
  routers: [{name: west}, {name: near}, {name: far}, {name: east}]
  links:
    - {ends: [west, near], cost: 10, delay_ms: 1}
    - {ends: [near, east], cost: 10, delay_ms: 1}
    - {ends: [west, far], cost: 20, delay_ms: 2}
    - {ends: [far, east], cost: 20, delay_ms: 2}
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, wire_loss: 0.01, jitter_ms: 1, duplicate: 0.01, corrupt: 0.01}
traffic:
  pps_per_router: 200
  streams:
    - {name: acme, from: west, to: east, pps: 200}
events:
  - {at_s: 2, attack: {routers: [near], action: replace, rate: 0.1, cover: lie, also: [frame, replay]}}
  - {at_s: 6, crash: [far], for_s: 1, disk: torn}
