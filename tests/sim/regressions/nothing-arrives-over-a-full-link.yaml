# Full links let none of a thin segment's packets through, so its far end had no entry to say that it saw one full.
name: "fuzz-1191"
seed: 1191
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.728, attack: {routers: ["r0"], action: alter, rate: 0.02, customer: "s1", stream: "s1", only_when_full: true, spare_reserved: true, on_s: 4.545, off_s: 3.242, cover: congestion, ballast: false, also: [mute]}}
  - {at_s: 14.106, crash: ["r6"], for_s: 4.653}
  - {at_s: 12.594, pause: ["r7"], for_s: 0.401}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r7"], cost: 1, delay_ms: 1}
