# An attacker whose links were held down sent late verdicts unpunished, and no epoch was sealed.
name: "fuzz-100003"
seed: 100003
duration_s: 80
protocol: {k: 2, max_compromised: 2, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.981, attack: {routers: ["r5"], action: alter, rate: 1, on_s: 3.228, off_s: 3.208, cover: restart, also: [late]}}
  - {at_s: 5.511, attack: {routers: ["r4"], action: misroute, rate: 0.05, cover: wire}}
  - {at_s: 6.544, crash: ["r5"], for_s: 5.683, disk: empty}
  - {at_s: 6.545, drain: ["r6"], for_s: 0.304}
  - {at_s: 0.05, crash: ["r2", "r0", "r1", "r3", "r4", "r5", "r6", "r7", "r8"], for_s: 2.741, disk: old}
  - {at_s: 10.774, drain: ["r7"], for_s: 0.77}
  - {at_s: 7.35, clock_step: {routers: ["r6"], by_ms: -500}, for_s: 0.266}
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
    - {ends: ["r1", "r0"], cost: 27, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 71, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 75, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 37, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 93, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 41, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 21, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 13, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 52, delay_ms: 1}
