# Two silent attackers made a correct router's link lossy.
name: "fuzz-14692"
seed: 14692
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r11", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.61, attack: {routers: ["r6", "r0"], action: alter, rate: 0.3, cover: silence}}
  - {when: first_verdict, crash: ["r6"], for_s: 10.576}
  - {at_s: 18.834, disk_full: ["r10"], for_s: 3.764}
  - {at_s: 10.832, crash: ["r9"], for_s: 0.382, disk: torn}
  - {at_s: 20.494, pause: ["r9"], for_s: 0.449}
  - {at_s: 18.558, impair: {routers: ["r10"], wire_loss: 0.1}, for_s: 11.272}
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
    - {ends: ["r1", "r0"], cost: 55, delay_ms: 7}
    - {ends: ["r2", "r1"], cost: 18, delay_ms: 8}
    - {ends: ["r3", "r2"], cost: 52, delay_ms: 5}
    - {ends: ["r4", "r3"], cost: 93, delay_ms: 9}
    - {ends: ["r5", "r4"], cost: 52, delay_ms: 4}
    - {ends: ["r6", "r5"], cost: 28, delay_ms: 8}
    - {ends: ["r7", "r6"], cost: 26, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 21, delay_ms: 8}
    - {ends: ["r9", "r8"], cost: 42, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 57, delay_ms: 9}
    - {ends: ["r11", "r10"], cost: 78, delay_ms: 5}
    - {ends: ["r0", "r11"], cost: 63, delay_ms: 3}
    - {ends: ["r0", "r6"], cost: 97, delay_ms: 7}
