# A router that booted an hour behind refused its neighbours' verdicts as too far ahead, and sealed without them.
name: "fuzz-2763396690"
seed: 2763396690
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r11", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 6.916, attack: {routers: ["r0"], action: delay, rate: 1, delay_ms: 2000, cover: congestion, ballast: false}}
  - {at_s: 2.568, crash: ["r5"], for_s: 12.327}
  - {at_s: 1.145, impair: {links: [["r5", "r3"]], capacity_mbps: 0.05}, for_s: 1.344}
  - {at_s: 14.131, clock_step: {routers: ["r5"], by_ms: -3600000}, for_s: 1.099}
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
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 5}
    - {ends: ["r2", "r0"], cost: 2, delay_ms: 10}
    - {ends: ["r3", "r0"], cost: 2, delay_ms: 3}
    - {ends: ["r4", "r2"], cost: 3, delay_ms: 10}
    - {ends: ["r5", "r3"], cost: 3, delay_ms: 9}
    - {ends: ["r6", "r2"], cost: 3, delay_ms: 7}
    - {ends: ["r7", "r2"], cost: 3, delay_ms: 6}
    - {ends: ["r8", "r0"], cost: 2, delay_ms: 8}
    - {ends: ["r9", "r7"], cost: 2, delay_ms: 6}
    - {ends: ["r10", "r2"], cost: 3, delay_ms: 5}
    - {ends: ["r11", "r0"], cost: 3, delay_ms: 8}
    - {ends: ["r10", "r8"], cost: 2, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 0}
    - {ends: ["r9", "r6"], cost: 3, delay_ms: 3}
