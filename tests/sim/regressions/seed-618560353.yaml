# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-618560353"
seed: 618560353
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.213, attack: {routers: ["r0"], action: misroute, rate: 0.05, customer: "s1", cover: silence, also: [equivocate, late, attract]}}
  - {at_s: 18.83, pause: ["r2"], for_s: 0.133}
  - {at_s: 7.126, clock_step: {routers: ["r0"], by_ms: 3600000}, for_s: 13.801}
  - {at_s: 7.116, clock_step: {routers: ["r0"], by_ms: -500}, for_s: 11.978}
  - {at_s: 6.23, crash: ["r3", "r5"], for_s: 0.246}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r1", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
