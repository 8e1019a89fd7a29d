# Two neighbouring attackers keep a router from sealing with late verdicts on their own link, but split no epoch.
name: "fuzz-202273"
seed: 202273
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.889, attack: {routers: ["r3"], action: delay, rate: 0.02, customer: "s0", delay_ms: 400, cover: congestion, ballast: false}, for_s: 6.106}
  - {at_s: 9.689, attack: {routers: ["r0"], action: misroute, rate: 0.05, cover: restart, also: [late]}}
  - {at_s: 8.999, partition: ["r3", "r2"], for_s: 8.546}
  - {at_s: 19.673, pause: ["r0"], for_s: 10.72}
  - {at_s: 14.986, cut: [["r5", "r0"]], for_s: 0.456, one_way: true}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
  links:
    - {ends: ["r1", "r0"], cost: 95, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 44, delay_ms: 7}
    - {ends: ["r3", "r2"], cost: 84, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 36, delay_ms: 4}
    - {ends: ["r5", "r4"], cost: 63, delay_ms: 5}
    - {ends: ["r0", "r5"], cost: 85, delay_ms: 8}
    - {ends: ["r4", "r0"], cost: 79, delay_ms: 10}
    - {ends: ["r0", "r3"], cost: 24, delay_ms: 8}
