# Two attackers reset their links after each strike, and kept the traffic.
name: "fuzz-4627"
seed: 4627
duration_s: 80
protocol: {k: 2, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.012, attack: {routers: ["r0", "r6"], action: alter, rate: 1, cover: restart, also: [attract]}}
  - {at_s: 12.72, partition: ["r2", "r4"], for_s: 0.368}
  - {when: first_verdict, impair: {links: [["r3", "r4"]], delay_ms: 150}, for_s: 0.055}
  - {at_s: 8.999, crash: ["r6", "r0", "r1", "r2", "r3", "r4", "r5"], for_s: 3.293}
  - {at_s: 18.308, partition: ["r5", "r0", "r6"], for_s: 0.445}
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
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r4"], cost: 3, delay_ms: 1}
