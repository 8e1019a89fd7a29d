# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-563136483"
seed: 563136483
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 0.8
  sizes: imix
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.774, attack: {routers: ["r0"], action: replace, rate: 1, on_s: 0.281, off_s: 0.974, cover: restart}}
  - {at_s: 2.928, pause: ["r3"], for_s: 13.644}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
    - {name: "r6"}
    - {name: "r7"}
    - {name: "r8"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 28}
    - {ends: ["r2", "r0"], cost: 3, delay_ms: 12}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 23}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 20}
    - {ends: ["r5", "r2"], cost: 3, delay_ms: 39}
    - {ends: ["r6", "r2"], cost: 2, delay_ms: 27}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 15}
    - {ends: ["r8", "r2"], cost: 3, delay_ms: 33}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r4"], cost: 2, delay_ms: 33}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 25}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 6}
    - {ends: ["r5", "r6"], cost: 1, delay_ms: 15}
    - {ends: ["r7", "r3"], cost: 1, delay_ms: 8}
    - {ends: ["r8", "r1"], cost: 2, delay_ms: 12}
