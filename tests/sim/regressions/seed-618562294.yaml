# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-618562294"
seed: 618562294
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r7", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r5", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 15.349, crash: ["r4"], for_s: 2.279, disk: torn}
  - {at_s: 5.772, pause: ["r2"], for_s: 1.642}
  - {at_s: 15.995, disk_full: ["r3"], for_s: 5.167}
  - {at_s: 24.488, impair: {routers: ["r4"], capacity_mbps: 0.05}, for_s: 2.058}
  - {at_s: 0, surge: {customer: "c0", factor: 4}, for_s: 0.243}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 9}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 10}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 6}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 2}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 3}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 2}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 3}
    - {ends: ["r0", "r7"], cost: 3, delay_ms: 8}
    - {ends: ["r4", "r7"], cost: 2, delay_ms: 8}
    - {ends: ["r1", "r4"], cost: 3, delay_ms: 3}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 3, delay_ms: 5}
    - {ends: ["r1", "r7"], cost: 1, delay_ms: 9}
