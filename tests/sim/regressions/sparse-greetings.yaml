# A burst of loss outlasted the fault by 4 s, as it took one sparse greeting after another.
name: "fuzz-618563042"
seed: 618563042
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 0
  customers: 20
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r7", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.994, attack: {routers: ["r6"], action: alter, rate: 0.05, customer: "s1", cover: lie, also: [attract]}}
  - {at_s: 11.957, impair: {links: [["r7", "r8"]], delay_ms: 150}, for_s: 2.233}
  - {at_s: 8.828, pause: ["r7"], for_s: 0.044}
  - {at_s: 5.741, crash: ["r4", "r6"], for_s: 5.89}
  - {at_s: 24.054, impair: {links: [["r7", "r8"]], wire_loss: 0.6}, for_s: 6.798}
  - {at_s: 23.055, impair: {routers: ["r8"], wire_loss: 0.6}, for_s: 0.224}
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
    - {ends: ["r1", "r0"], cost: 13, delay_ms: 10}
    - {ends: ["r2", "r1"], cost: 65, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 60, delay_ms: 7}
    - {ends: ["r4", "r3"], cost: 21, delay_ms: 9}
    - {ends: ["r5", "r4"], cost: 24, delay_ms: 3}
    - {ends: ["r6", "r5"], cost: 84, delay_ms: 4}
    - {ends: ["r7", "r6"], cost: 49, delay_ms: 5}
    - {ends: ["r8", "r7"], cost: 89, delay_ms: 5}
    - {ends: ["r9", "r8"], cost: 42, delay_ms: 0}
    - {ends: ["r0", "r9"], cost: 47, delay_ms: 6}
    - {ends: ["r3", "r1"], cost: 58, delay_ms: 9}
    - {ends: ["r1", "r6"], cost: 37, delay_ms: 8}
