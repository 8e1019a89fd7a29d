# A correct router between an attacker and a bad wire is lossy as a whole, by rule.
name: "fuzz-17490"
seed: 17490
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 100
  customers: 20
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r1", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r10", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.06, attack: {routers: ["r4"], action: alter, rate: 1, cover: congestion, ballast: false, also: [equivocate, flood]}}
  - {at_s: 21.351, impair: {routers: ["r10"], wire_loss: 0.6}, for_s: 11.232}
  - {at_s: 21.527, crash: ["r5"], for_s: 11.698}
  - {when: first_verdict, clock_step: {routers: ["r3"], by_ms: 3600000}, for_s: 1.07}
  - {at_s: 13.26, clock_step: {routers: ["r3"], by_ms: 3600000}, for_s: 2.286}
  - {at_s: 22.759, cut: [["r6", "r3"]], for_s: 0.217, one_way: true}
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
    - {name: "r9"}
    - {name: "r10"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 7}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 14}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 37}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 11}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 15}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 18}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 5}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 18}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 10}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 2}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 18}
    - {ends: ["r5", "r7"], cost: 1, delay_ms: 19}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r6"], cost: 1, delay_ms: 4}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 7}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 7}
    - {ends: ["r3", "r6"], cost: 1, delay_ms: 14}
    - {ends: ["r8", "r5"], cost: 1, delay_ms: 38}
    - {ends: ["r8", "r3"], cost: 1, delay_ms: 1}
