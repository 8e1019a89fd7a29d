# A thin stream got almost nothing on a full link.
name: "fuzz-10029"
seed: 10029
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r9", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 9.12, attack: {routers: ["r1"], action: none, rate: 1, only_when_full: true, cover: restart, also: [equivocate, late]}}
  - {at_s: 15.241, impair: {routers: ["r9"], delay_ms: 150}, for_s: 1.264}
  - {at_s: 18.556, crash: ["r0", "r2", "r6", "r10", "r11"], for_s: 0.17, disk: old}
  - {when: first_verdict, crash: ["r8"], for_s: 7.772, disk: torn}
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
    - {name: "r11"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 5}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r1"], cost: 1, delay_ms: 5}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r1"], cost: 1, delay_ms: 10}
    - {ends: ["r7", "r5"], cost: 1, delay_ms: 5}
    - {ends: ["r8", "r3"], cost: 1, delay_ms: 6}
    - {ends: ["r9", "r5"], cost: 1, delay_ms: 9}
    - {ends: ["r10", "r6"], cost: 1, delay_ms: 10}
    - {ends: ["r11", "r5"], cost: 1, delay_ms: 5}
    - {ends: ["r9", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r1"], cost: 1, delay_ms: 2}
    - {ends: ["r1", "r5"], cost: 1, delay_ms: 4}
    - {ends: ["r8", "r4"], cost: 1, delay_ms: 8}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 8}
