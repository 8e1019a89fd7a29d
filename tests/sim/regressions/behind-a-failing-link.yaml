# An attacker hid behind its neighbour's resets. The checker was wrong.
name: "fuzz-618558073"
seed: 618558073
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: imix
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r7", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.767, attack: {routers: ["r4"], action: alter, rate: 1, customer: "s1", cover: silence}}
  - {at_s: 2.235, attack: {routers: ["r1"], action: alter, rate: 1, customer: "s0", cover: restart}}
  - {at_s: 14.561, impair: {links: [["r8", "r1"]], delay_ms: 1500}, for_s: 2.746}
  - {at_s: 5.572, clock_step: {routers: ["r6"], by_ms: -10000}, for_s: 0.022}
  - {at_s: 15.814, cut: [["r4", "r1"]], for_s: 3.923, one_way: true}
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
    - {ends: ["r1", "r0"], cost: 5, delay_ms: 1}
    - {ends: ["r2", "r0"], cost: 40, delay_ms: 1}
    - {ends: ["r3", "r1"], cost: 59, delay_ms: 1}
    - {ends: ["r4", "r1"], cost: 61, delay_ms: 0}
    - {ends: ["r5", "r2"], cost: 58, delay_ms: 0}
    - {ends: ["r6", "r3"], cost: 92, delay_ms: 0}
    - {ends: ["r7", "r4"], cost: 86, delay_ms: 1}
    - {ends: ["r8", "r1"], cost: 68, delay_ms: 1}
