# A faulty ingress sent toward a link that was down, and sound segments were `unstable`: see journal/bugs/open/down-but-used.md.
name: "fuzz-8101213"
seed: 8101213
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 30
  customers: 5
  zipf: 0.8
  sizes: imix
  new_flows: 0.05
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r8", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s0", from: "r2", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.442, attack: {routers: ["r1"], action: replace, rate: 0.02, customer: "s0", cover: none, also: [greed, hoard]}}
  - {at_s: 13.56, disk_full: ["r7"], for_s: 14.566}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 19}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 31}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 37}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 35}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 25}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 11}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 11}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 25}
    - {ends: ["r10", "r9"], cost: 3, delay_ms: 14}
    - {ends: ["r0", "r10"], cost: 2, delay_ms: 8}
    - {ends: ["r3", "r5"], cost: 1, delay_ms: 18}
    - {ends: ["r4", "r0"], cost: 3, delay_ms: 6}
    - {ends: ["r3", "r1"], cost: 3, delay_ms: 4}
    - {ends: ["r9", "r3"], cost: 3, delay_ms: 36}
