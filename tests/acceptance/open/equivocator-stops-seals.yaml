# One liar tells different routers different things, and nothing else goes wrong.
name: equivocator-stops-seals
seed: 737369929
duration_s: 120
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 5
  customers: 1
  zipf: 0.8
  sizes: 200
  new_flows: 0.05
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r7", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.601, attack: {routers: ["r0"], action: none, rate: 1, cover: none, also: [equivocate, forestall], victims: ["r3"]}}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 37}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 25}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 39}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r5", "r0"], cost: 1, delay_ms: 28}
    - {ends: ["r6", "r4"], cost: 1, delay_ms: 21}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 13}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 26}
    - {ends: ["r4", "r1"], cost: 1, delay_ms: 14}
