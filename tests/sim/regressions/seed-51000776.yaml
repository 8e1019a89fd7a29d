# An attacker's harm lasted although there was another way.
name: "fuzz-51000776"
seed: 51000776
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0.8
  sizes: 200
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r11", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.788, attack: {routers: ["r0", "r1"], action: delay, rate: 1, customer: "s1", delay_ms: 400, cover: congestion, ballast: false, also: [flood]}}
  - {at_s: 19.596, disk_full: ["r3"], for_s: 0.214}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 10}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 7}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 10}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 7}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 10}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r11"], cost: 1, delay_ms: 5}
    - {ends: ["r1", "r11"], cost: 1, delay_ms: 8}
    - {ends: ["r1", "r9"], cost: 1, delay_ms: 4}
    - {ends: ["r6", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r6"], cost: 1, delay_ms: 4}
    - {ends: ["r8", "r4"], cost: 1, delay_ms: 2}
    - {ends: ["r6", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r11"], cost: 1, delay_ms: 9}
    - {ends: ["r11", "r4"], cost: 1, delay_ms: 2}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 0}
