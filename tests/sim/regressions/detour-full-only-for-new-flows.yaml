# A flow stayed with a dropper because new flows were turned away on the detour.
name: "fuzz-5000120"
seed: 5000120
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r1", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.586, attack: {routers: ["r1"], action: misroute, rate: 0.3, cover: congestion, ballast: false, also: [block]}}
  - {when: first_verdict, pardon: ["r1"]}
  - {when: first_verdict, crash: ["r1"], for_s: 8.32}
  - {when: first_verdict, pardon: ["r1"]}
  - {at_s: 1.691, clock_step: {routers: ["r3"], by_ms: -3600000}, for_s: 0.256}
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
    - {ends: ["r1", "r0"], cost: 32, delay_ms: 0}
    - {ends: ["r2", "r0"], cost: 70, delay_ms: 1}
    - {ends: ["r3", "r1"], cost: 39, delay_ms: 1}
    - {ends: ["r4", "r1"], cost: 23, delay_ms: 0}
    - {ends: ["r5", "r1"], cost: 39, delay_ms: 1}
    - {ends: ["r4", "r0"], cost: 26, delay_ms: 0}
    - {ends: ["r3", "r5"], cost: 69, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 24, delay_ms: 0}
