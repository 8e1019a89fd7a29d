# No attacker and no fault. One customer's three streams surge sixteenfold. Cut from a random run.
name: loss-with-no-attacker-surge
seed: 2815193640
duration_s: 45
protocol: {k: 1, max_compromised: 2, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: s0, customer: s0, from: r2, to: r0, pps: 20, size: 64}
    - {name: s1, customer: s0, from: r2, to: r4, pps: 50, size: 200}
    - {name: s2, customer: s0, from: r1, to: r3, pps: 50, size: 200}
events:
  - {at_s: 26.182, surge: {customer: s0, factor: 16}, for_s: 15}
topology:
  routers:
    - {name: r0}
    - {name: r1}
    - {name: r2}
    - {name: r3}
    - {name: r4}
  links:
    - {ends: [r1, r0], cost: 3, delay_ms: 10}
    - {ends: [r2, r1], cost: 3, delay_ms: 6}
    - {ends: [r3, r2], cost: 1, delay_ms: 2}
    - {ends: [r4, r3], cost: 2, delay_ms: 3}
    - {ends: [r0, r4], cost: 2, delay_ms: 1}
    - {ends: [r0, r3], cost: 2, delay_ms: 6}
