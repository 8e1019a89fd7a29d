# Late verdicts between accomplices kept routers from sealing.
name: "fuzz-5002632"
seed: 5002632
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 0
  customers: 20
  zipf: 0
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r11", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r9", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 9.755, attack: {routers: ["r0"], action: none, rate: 0.05, cover: restart, also: [late]}}
  - {at_s: 1.647, attack: {routers: ["r7"], action: none, rate: 0.02, customer: "s0", cover: lie, also: [equivocate]}}
  - {at_s: 7.898, attack: {routers: ["r1"], action: delay, rate: 0.05, customer: "s1", delay_ms: 50, cover: restart, also: [late]}}
  - {at_s: 3.671, crash: ["r3"], for_s: 1.837}
  - {at_s: 22.868, clock_step: {routers: ["r11"], by_ms: 10000}, for_s: 0.328}
  - {at_s: 4.801, disk_full: ["r0"], for_s: 11.832}
  - {when: first_verdict, crash: ["r8", "r0", "r1", "r2", "r3", "r4", "r5", "r6", "r7", "r9", "r10", "r11"], for_s: 0.509, disk: torn}
  - {at_s: 1.176, crash: ["r7"], for_s: 2.423, disk: empty}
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
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 10}
    - {ends: ["r2", "r0"], cost: 3, delay_ms: 0}
    - {ends: ["r3", "r0"], cost: 2, delay_ms: 2}
    - {ends: ["r4", "r1"], cost: 2, delay_ms: 0}
    - {ends: ["r5", "r3"], cost: 2, delay_ms: 0}
    - {ends: ["r6", "r2"], cost: 3, delay_ms: 2}
    - {ends: ["r7", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r5"], cost: 2, delay_ms: 8}
    - {ends: ["r9", "r8"], cost: 2, delay_ms: 6}
    - {ends: ["r10", "r7"], cost: 3, delay_ms: 6}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 10}
    - {ends: ["r8", "r3"], cost: 3, delay_ms: 5}
    - {ends: ["r4", "r6"], cost: 3, delay_ms: 8}
    - {ends: ["r1", "r8"], cost: 2, delay_ms: 2}
    - {ends: ["r11", "r7"], cost: 3, delay_ms: 9}
    - {ends: ["r1", "r11"], cost: 3, delay_ms: 8}
    - {ends: ["r10", "r9"], cost: 3, delay_ms: 0}
