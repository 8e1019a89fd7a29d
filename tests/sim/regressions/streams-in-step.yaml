# Of two streams on a full link, one lost everything.
name: "fuzz-737"
seed: 737
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0
  sizes: 64
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.666, attack: {routers: ["r2"], action: misroute, rate: 0.3, customer: "s1", cover: restart, also: [replay]}}
  - {at_s: 16.216, crash: ["r5", "r4", "r6"], for_s: 0.402}
  - {at_s: 15.07, partition: ["r1", "r2", "r4", "r5", "r6", "r7"], for_s: 0.154, one_way: true}
  - {at_s: 24.852, cut: [["r5", "r6"]], for_s: 1.666}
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
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 40}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 3}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 3}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 23}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 27}
    - {ends: ["r0", "r7"], cost: 3, delay_ms: 25}
    - {ends: ["r2", "r7"], cost: 2, delay_ms: 26}
