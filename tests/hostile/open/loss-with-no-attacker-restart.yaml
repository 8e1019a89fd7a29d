# No attacker. All routers restart at once, three of them with clocks a second ahead. Cut from a random run.
name: loss-with-no-attacker-restart
seed: 2815192988
duration_s: 40
protocol: {k: 2, max_compromised: 4}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 20
  zipf: 0
  sizes: imix
  new_flows: 0
  burstiness: 5
  streams:
    - {name: s0, customer: s0, from: r7, to: r1, pps: 50, size: 200}
    - {name: s1, customer: s1, from: r3, to: r6, pps: 20, size: 200}
    - {name: s2, customer: s2, from: r2, to: r5, pps: 20, size: 200}
events:
  - {at_s: 23.505, clock_step: {routers: [r0, r1, r3], by_ms: 1000}, for_s: 5}
  - {at_s: 23.505, crash: [r0, r1, r2, r3, r4, r5, r6, r7, r8], for_s: 0.012}
topology:
  routers:
    - {name: r0}
    - {name: r1}
    - {name: r2}
    - {name: r3}
    - {name: r4}
    - {name: r5}
    - {name: r6}
    - {name: r7}
    - {name: r8}
  links:
    - {ends: [r1, r0], cost: 1, delay_ms: 34}
    - {ends: [r2, r1], cost: 1, delay_ms: 29}
    - {ends: [r3, r0], cost: 1, delay_ms: 38}
    - {ends: [r4, r2], cost: 1, delay_ms: 13}
    - {ends: [r5, r4], cost: 1, delay_ms: 34}
    - {ends: [r6, r1], cost: 1, delay_ms: 22}
    - {ends: [r7, r3], cost: 1, delay_ms: 8}
    - {ends: [r8, r2], cost: 1, delay_ms: 13}
