# Misrouted packets were passed off as overflow, and the neighbours that got them said nothing.
name: "fuzz-303531"
seed: 303531
duration_s: 80
protocol: {k: 3, max_compromised: 5}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 100
  customers: 20
  zipf: 0
  sizes: 200
  new_flows: 0
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.343, attack: {routers: ["r3"], action: misroute, rate: 0.05, cover: congestion}}
  - {at_s: 0, attack: {routers: ["r6", "r2"], action: none, rate: 0, cover: none, also: [mute]}}
  - {at_s: 4.221, crash: ["r6"], for_s: 0.318, disk: torn}
  - {at_s: 7.005, drain: ["r6"], for_s: 0.093}
  - {when: first_verdict, cut: [["r4", "r2"]], for_s: 2.371}
  - {at_s: 7.435, pardon: ["r2"]}
  - {at_s: 1.242, cut: [["r2", "r4"]], for_s: 0.191, one_way: true}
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
    - {ends: ["r1", "r0"], cost: 66, delay_ms: 4, capacity_mbps: 3}
    - {ends: ["r2", "r1"], cost: 8, delay_ms: 10, capacity_mbps: 6}
    - {ends: ["r3", "r2"], cost: 87, delay_ms: 4, capacity_mbps: 3}
    - {ends: ["r4", "r2"], cost: 53, delay_ms: 9, capacity_mbps: 3}
    - {ends: ["r5", "r2"], cost: 36, delay_ms: 0, capacity_mbps: 3}
    - {ends: ["r6", "r3"], cost: 76, delay_ms: 8, capacity_mbps: 3}
    - {ends: ["r7", "r3"], cost: 86, delay_ms: 7, capacity_mbps: 3}
    - {ends: ["r3", "r1"], cost: 70, delay_ms: 3, capacity_mbps: 6}
