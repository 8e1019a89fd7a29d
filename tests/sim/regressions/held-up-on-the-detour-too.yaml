# The detour passed the same attacker, and a route that was slow from its first packet was never left.
name: "fuzz-302653"
seed: 302653
duration_s: 80
protocol: {k: 1, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 30
  customers: 20
  zipf: 0
  sizes: imix
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r1", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.887, attack: {routers: ["r0"], action: delay, rate: 1, delay_ms: 400, cover: congestion, ballast: false}}
  - {when: first_verdict, clock_step: {routers: ["r4"], by_ms: 3600000}, for_s: 12.529}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1, capacity_mbps: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 8, capacity_mbps: 4}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 7, capacity_mbps: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 5, capacity_mbps: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 8, capacity_mbps: 2}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1, capacity_mbps: 1}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 10, capacity_mbps: 1}
    - {ends: ["r3", "r5"], cost: 1, delay_ms: 5, capacity_mbps: 2}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 8}
