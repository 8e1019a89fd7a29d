# The same, three links from the excuse.
name: "fuzz-17091"
seed: 17091
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 5
  customers: 1
  zipf: 0
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r8", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r10", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r11", to: "r9", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.726, attack: {routers: ["r0"], action: misroute, rate: 1, on_s: 2.852, off_s: 1.897, cover: restart}}
  - {at_s: 0.814, attack: {routers: ["r2"], action: misroute, rate: 0.3, customer: "s0", cover: congestion, ballast: false, also: [block]}}
  - {at_s: 2.482, drain: ["r8"], for_s: 1.035}
  - {when: first_verdict, pardon: ["r0"]}
  - {at_s: 7.108, crash: ["r0", "r1", "r3", "r6", "r10"], for_s: 5.8, disk: torn}
  - {at_s: 21.396, pardon: ["r0"]}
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
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 8}
    - {ends: ["r5", "r3"], cost: 1, delay_ms: 7}
    - {ends: ["r6", "r3"], cost: 1, delay_ms: 7}
    - {ends: ["r7", "r5"], cost: 1, delay_ms: 6}
    - {ends: ["r8", "r2"], cost: 1, delay_ms: 7}
    - {ends: ["r9", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r10", "r7"], cost: 1, delay_ms: 10}
    - {ends: ["r11", "r8"], cost: 1, delay_ms: 7}
    - {ends: ["r9", "r10"], cost: 1, delay_ms: 9}
    - {ends: ["r10", "r1"], cost: 1, delay_ms: 3}
