# Recovery from a fault took a second too long, or lost a few packets late.
name: "fuzz-3565134289"
seed: 3565134289
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 0
  sizes: imix
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r5", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.656, attack: {routers: ["r0"], action: duplicate, rate: 0.3, customer: "s1", cover: wire}}
  - {at_s: 14.612, partition: ["r0", "r4"], for_s: 1.282}
  - {when: first_verdict, disk_full: ["r5"], for_s: 1.404}
  - {at_s: 17.393, disk_full: ["r4"], for_s: 1.35}
  - {at_s: 20.358, crash: ["r2"], for_s: 8.861}
  - {at_s: 2.031, partition: ["r4", "r3", "r5"], for_s: 0.446}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 10}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 2}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 4}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 5}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r2"], cost: 3, delay_ms: 0}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 7}
    - {ends: ["r1", "r4"], cost: 1, delay_ms: 5}
