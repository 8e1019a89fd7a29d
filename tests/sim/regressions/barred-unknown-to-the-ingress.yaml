# An attacker kept a verdict from the ingress, and the egress would not ask about a route that it knew to be barred.
name: "fuzz-19000785"
seed: 19000785
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 30
  customers: 5
  zipf: 0
  sizes: imix
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r7", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.207, attack: {routers: ["r3"], action: alter, rate: 0.02, customer: "s0", cover: lie, also: [equivocate]}}
  - {at_s: 4.482, attack: {routers: ["r1"], action: duplicate, rate: 1, cover: none}}
  - {when: first_verdict, cut: [["r0", "r1"]], for_s: 6.732}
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
    - {ends: ["r1", "r0"], cost: 36, delay_ms: 8}
    - {ends: ["r2", "r1"], cost: 86, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 91, delay_ms: 7}
    - {ends: ["r4", "r3"], cost: 80, delay_ms: 2}
    - {ends: ["r5", "r3"], cost: 70, delay_ms: 4}
    - {ends: ["r6", "r1"], cost: 9, delay_ms: 5}
    - {ends: ["r7", "r1"], cost: 99, delay_ms: 0}
