# An attacker's harm lasted although there was another way.
name: "fuzz-3565131716"
seed: 3565131716
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r10", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r10", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.729, attack: {routers: ["r11"], action: alter, rate: 0.05, cover: restart, also: [replay, attract]}}
  - {when: first_verdict, cut: [["r3", "r4"]], for_s: 2.028}
  - {at_s: 1.406, pause: ["r0"], for_s: 4.119}
  - {at_s: 8.233, clock_step: {routers: ["r2"], by_ms: 500}, for_s: 5.421}
  - {at_s: 14.364, crash: ["r5"], for_s: 1.738, disk: old}
  - {at_s: 0.364, crash: ["r7"], for_s: 14.118, disk: empty}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 2, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r10", "r9"], cost: 3, delay_ms: 1}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r11"], cost: 2, delay_ms: 0}
    - {ends: ["r11", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r1", "r10"], cost: 3, delay_ms: 1}
    - {ends: ["r6", "r11"], cost: 1, delay_ms: 1}
