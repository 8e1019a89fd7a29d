# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-1043294407"
seed: 1043294407
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.749, attack: {routers: ["r4"], action: delay, rate: 0.02, customer: "s1", delay_ms: 2000, cover: none, also: [late]}}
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
    - {ends: ["r1", "r0"], cost: 30, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 66, delay_ms: 14}
    - {ends: ["r3", "r2"], cost: 33, delay_ms: 27}
    - {ends: ["r4", "r3"], cost: 53, delay_ms: 23}
    - {ends: ["r5", "r4"], cost: 25, delay_ms: 6}
    - {ends: ["r0", "r5"], cost: 23, delay_ms: 0}
    - {ends: ["r3", "r0"], cost: 75, delay_ms: 33}
    - {ends: ["r4", "r0"], cost: 41, delay_ms: 39}
    - {ends: ["r4", "r2"], cost: 59, delay_ms: 13}
