# Only the first of three attackers in a row can be held to account, and that excludes the segment.
name: "fuzz-6499"
seed: 6499
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r9", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r5", to: "r9", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.634, attack: {routers: ["r0"], action: none, rate: 0.02, customer: "s1", cover: none}}
  - {at_s: 7.96, attack: {routers: ["r6"], action: duplicate, rate: 0.02, only_when_full: true, cover: lie}}
  - {at_s: 6.125, attack: {routers: ["r1"], action: misroute, rate: 0.3, customer: "s0", cover: silence}}
  - {at_s: 6.709, surge: {customer: "c0", factor: 4}, for_s: 1.852}
  - {when: first_verdict, partition: ["r4", "r1", "r5", "r6", "r7", "r9", "r10", "r11"], for_s: 4.564}
  - {at_s: 15.462, pause: ["r4"], for_s: 2.977}
  - {at_s: 4.565, crash: ["r7"], for_s: 10.071, disk: torn}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r10", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r11", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r10", "r11"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r3"], cost: 1, delay_ms: 0}
