# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-2214913146"
seed: 2214913146
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 1.5
  sizes: imix
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.705, attack: {routers: ["r1", "r3"], action: misroute, rate: 0.3, customer: "s2", cover: restart, also: [block]}}
  - {at_s: 19.106, pardon: ["r3"]}
  - {when: first_verdict, impair: {links: [["r0", "r1"]], capacity_mbps: 0.05}, for_s: 2.743}
  - {at_s: 3.588, pause: ["r0"], for_s: 0.203}
  - {at_s: 14.444, drain: ["r0"], for_s: 11.173}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 65, delay_ms: 9}
    - {ends: ["r2", "r1"], cost: 48, delay_ms: 2}
    - {ends: ["r3", "r2"], cost: 5, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 7}
