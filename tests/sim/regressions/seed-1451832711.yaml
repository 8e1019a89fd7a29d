# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-1451832711"
seed: 1451832711
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 100
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.819, attack: {routers: ["r0", "r1"], action: drop, rate: 0.3, customer: "s1", cover: congestion, ballast: false, also: [block]}}
  - {at_s: 19.79, impair: {links: [["r4", "r0"]], wire_loss: 0.6}, for_s: 7.007}
  - {at_s: 3.895, pardon: ["r0"]}
  - {when: first_verdict, clock_step: {routers: ["r5"], by_ms: 10000}, for_s: 0.241}
  - {at_s: 13.844, impair: {links: [["r0", "r2"]], capacity_mbps: 0.05}, for_s: 1.51}
  - {at_s: 17.512, pause: ["r0"], for_s: 1.686}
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
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 2}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 13}
    - {ends: ["r3", "r1"], cost: 3, delay_ms: 14}
    - {ends: ["r4", "r0"], cost: 2, delay_ms: 34}
    - {ends: ["r5", "r1"], cost: 2, delay_ms: 18}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 39}
