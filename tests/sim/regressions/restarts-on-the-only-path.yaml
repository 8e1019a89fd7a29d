# A hub that is the only way resets a link after each strike. That is a failed link, and no exclusion is owed.
name: "fuzz-11469"
seed: 11469
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 100
  customers: 1
  zipf: 0.8
  sizes: 200
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r5", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r5", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.991, attack: {routers: ["r0"], action: alter, rate: 0.02, customer: "s0", cover: restart}}
  - {at_s: 8.037, pause: ["r0"], for_s: 0.486}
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
  links:
    - {ends: ["r1", "r0"], cost: 85, delay_ms: 9}
    - {ends: ["r2", "r0"], cost: 77, delay_ms: 2}
    - {ends: ["r3", "r0"], cost: 2, delay_ms: 3}
    - {ends: ["r4", "r1"], cost: 44, delay_ms: 0}
    - {ends: ["r5", "r3"], cost: 90, delay_ms: 2}
    - {ends: ["r6", "r0"], cost: 39, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 92, delay_ms: 6}
    - {ends: ["r0", "r4"], cost: 72, delay_ms: 2}
    - {ends: ["r0", "r5"], cost: 17, delay_ms: 6}
    - {ends: ["r0", "r7"], cost: 90, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 79, delay_ms: 0}
    - {ends: ["r1", "r2"], cost: 26, delay_ms: 6}
