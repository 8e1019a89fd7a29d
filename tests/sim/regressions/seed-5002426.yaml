# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-5002426"
seed: 5002426
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 0
  customers: 20
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.956, attack: {routers: ["r4"], action: alter, rate: 0.3, customer: "s1", cover: restart, also: [frame, replay]}}
  - {at_s: 23.933, pause: ["r1"], for_s: 2.941}
  - {at_s: 15.335, drain: ["r4"], for_s: 0.683}
  - {at_s: 18.192, pardon: ["r4"]}
  - {at_s: 16.902, impair: {links: [["r1", "r0"]], capacity_mbps: 0.05}, for_s: 3.497}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 2, delay_ms: 0}
