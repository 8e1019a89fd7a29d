# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-77100431"
seed: 77100431
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 20
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r5", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.818, attack: {routers: ["r4"], action: none, rate: 0.02, customer: "s2", on_s: 2.543, off_s: 1.287, cover: wire, also: [equivocate, flood]}, for_s: 5.655}
  - {at_s: 4.396, pardon: ["r4"]}
  - {at_s: 10.45, clock_step: {routers: ["r4"], by_ms: 10000}, for_s: 1.316}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 30}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 28}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 38}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 6}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 32}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 25}
    - {ends: ["r6", "r3"], cost: 1, delay_ms: 30}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 6}
