# A link that kept failing weighed no more than a router that had had two faults.
name: "fuzz-16001592"
seed: 16001592
duration_s: 80
protocol: {k: 1, max_compromised: 2, interval_s: 1}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 5
  customers: 20
  zipf: 0
  sizes: 200
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.091, attack: {routers: ["r2"], action: misroute, rate: 0.05, customer: "s2", cover: restart, also: [equivocate, block]}}
  - {at_s: 4.125, impair: {links: [["r7", "r0"]], delay_ms: 1500}, for_s: 5.617}
  - {at_s: 13.598, disk_full: ["r5"], for_s: 3.321}
  - {at_s: 7.8, pause: ["r5"], for_s: 1.215}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 25}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 33}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 13}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 17}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 34}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 26}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 14}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 13}
    - {ends: ["r2", "r5"], cost: 1, delay_ms: 35}
