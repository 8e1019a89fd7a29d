# With both ways lossy, the route watch's move to the better one never took effect.
name: "fuzz-41000507"
seed: 41000507
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 2, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 30
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 6.789, attack: {routers: ["r1"], action: misroute, rate: 0.02, customer: "s2", cover: congestion, ballast: false}}
  - {at_s: 19.719, impair: {links: [["r0", "r4"]], capacity_mbps: 0.05}, for_s: 1.889}
  - {when: first_verdict, pause: ["r3"], for_s: 0.333}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 14}
    - {ends: ["r2", "r1"], cost: 55, delay_ms: 31}
    - {ends: ["r3", "r2"], cost: 92, delay_ms: 6}
    - {ends: ["r4", "r0"], cost: 34, delay_ms: 26}
    - {ends: ["r2", "r4"], cost: 100, delay_ms: 23}
