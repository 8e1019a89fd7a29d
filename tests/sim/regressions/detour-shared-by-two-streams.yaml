# Two streams met on one thin detour, and one waited 6 s for the route watch.
name: "fuzz-303"
seed: 303
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.811, attack: {routers: ["r0"], action: replace, rate: 1, customer: "s1", cover: restart, also: [late]}}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 3}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 10}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 2}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 4}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 10}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 4}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 4}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 5}
    - {ends: ["r1", "r6"], cost: 1, delay_ms: 5}
    - {ends: ["r1", "r5"], cost: 1, delay_ms: 8}
    - {ends: ["r9", "r1"], cost: 1, delay_ms: 0}
