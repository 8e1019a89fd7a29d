# With the hub excluded, the ring that is left is far too small for the load.
name: "fuzz-10700"
seed: 10700
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r10", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.286, attack: {routers: ["r5"], action: replace, rate: 0.05, customer: "s0", only_when_full: true, cover: silence}}
  - {at_s: 1.897, attack: {routers: ["r0"], action: replace, rate: 0.05, customer: "s2", cover: silence, also: [equivocate, block]}}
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
    - {name: "r9"}
    - {name: "r10"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 4}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 2}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 4}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 4}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 3}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 10}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 3}
    - {ends: ["r10", "r9"], cost: 3, delay_ms: 2}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r4"], cost: 3, delay_ms: 7}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r6"], cost: 2, delay_ms: 3}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r8"], cost: 2, delay_ms: 5}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r10"], cost: 2, delay_ms: 5}
    - {ends: ["r10", "r1"], cost: 3, delay_ms: 2}
    - {ends: ["r5", "r3"], cost: 1, delay_ms: 3}
