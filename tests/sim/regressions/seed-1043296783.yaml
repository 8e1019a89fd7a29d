# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-1043296783"
seed: 1043296783
duration_s: 80
protocol: {k: 3, max_compromised: 4, interval_s: 5}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r10", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r8", to: "r10", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 10.745, attack: {routers: ["r8"], action: misroute, rate: 0.3, cover: congestion, ballast: false, also: [equivocate]}}
  - {at_s: 6.713, attack: {routers: ["r11"], action: delay, rate: 0.02, delay_ms: 2000, cover: none, also: [attract]}, for_s: 2.07}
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
    - {ends: ["r1", "r0"], cost: 94, delay_ms: 0}
    - {ends: ["r2", "r0"], cost: 98, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 38, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 78, delay_ms: 0}
    - {ends: ["r5", "r0"], cost: 51, delay_ms: 1}
    - {ends: ["r6", "r1"], cost: 21, delay_ms: 0}
    - {ends: ["r7", "r2"], cost: 75, delay_ms: 0}
    - {ends: ["r8", "r5"], cost: 23, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 76, delay_ms: 1}
    - {ends: ["r10", "r7"], cost: 13, delay_ms: 0}
    - {ends: ["r11", "r10"], cost: 20, delay_ms: 0}
    - {ends: ["r3", "r0"], cost: 77, delay_ms: 0}
    - {ends: ["r2", "r8"], cost: 66, delay_ms: 0}
    - {ends: ["r3", "r5"], cost: 94, delay_ms: 1}
    - {ends: ["r2", "r11"], cost: 44, delay_ms: 1}
    - {ends: ["r6", "r8"], cost: 21, delay_ms: 1}
    - {ends: ["r9", "r3"], cost: 67, delay_ms: 1}
    - {ends: ["r4", "r7"], cost: 61, delay_ms: 0}
    - {ends: ["r5", "r6"], cost: 45, delay_ms: 1}
    - {ends: ["r8", "r11"], cost: 49, delay_ms: 1}
