name: "fuzz-3568443885"
seed: 3568443885
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: imix
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.102, attack: {routers: ["r0"], action: drop, rate: 1, cover: congestion, ballast: false}}
  - {at_s: 20.094, disk_full: ["r3"], for_s: 2.665}
  - {when: first_verdict, disk_full: ["r4"], for_s: 1.642}
  - {at_s: 18.294, pause: ["r8"], for_s: 0.525}
  - {at_s: 13.552, pardon: ["r0"]}
  - {when: first_verdict, impair: {routers: ["r7"], capacity_mbps: 0.05}, for_s: 2.589}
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
  links:
    - {ends: ["r1", "r0"], cost: 67, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 5, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 5, delay_ms: 9}
    - {ends: ["r4", "r3"], cost: 84, delay_ms: 5}
    - {ends: ["r5", "r4"], cost: 25, delay_ms: 2}
    - {ends: ["r6", "r5"], cost: 34, delay_ms: 7}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 10}
    - {ends: ["r8", "r7"], cost: 26, delay_ms: 9}
    - {ends: ["r0", "r8"], cost: 19, delay_ms: 4}
    - {ends: ["r7", "r5"], cost: 11, delay_ms: 7}
    - {ends: ["r0", "r2"], cost: 80, delay_ms: 3}
    - {ends: ["r3", "r5"], cost: 77, delay_ms: 9}
    - {ends: ["r4", "r7"], cost: 35, delay_ms: 4}
    - {ends: ["r8", "r4"], cost: 13, delay_ms: 4}
