# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-7007639"
seed: 7007639
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r7", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r8", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.565, attack: {routers: ["r6"], action: duplicate, rate: 0.02, cover: silence}}
  - {at_s: 12.104, partition: ["r1", "r2", "r3", "r7", "r8"], for_s: 1.07, one_way: true}
  - {at_s: 10.457, drain: ["r0"], for_s: 0.044}
  - {when: first_verdict, crash: ["r8"], for_s: 5.966, disk: torn}
  - {at_s: 7.651, surge: {customer: "c0", factor: 4}, for_s: 0.341}
  - {at_s: 9.877, cut: [["r6", "r5"]], for_s: 1.642, one_way: true}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 4}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 7}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 5}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 4}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 8}
    - {ends: ["r5", "r8"], cost: 1, delay_ms: 3}
    - {ends: ["r6", "r4"], cost: 1, delay_ms: 7}
