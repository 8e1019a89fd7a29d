# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-12001624"
seed: 12001624
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 0
  customers: 20
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r7", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r7", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.537, attack: {routers: ["r0"], action: replace, rate: 0.05, customer: "s0", on_s: 3.93, off_s: 0.726, cover: restart, also: [late]}}
  - {at_s: 5.45, pardon: ["r0"]}
  - {when: first_verdict, cut: [["r3", "r0"]], for_s: 10.36}
  - {when: first_verdict, pause: ["r10"], for_s: 0.118}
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
    - {name: "r8"}
    - {name: "r9"}
    - {name: "r10"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 23}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 34}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 35}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 34}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 11}
    - {ends: ["r6", "r1"], cost: 1, delay_ms: 20}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 36}
    - {ends: ["r8", "r6"], cost: 1, delay_ms: 25}
    - {ends: ["r9", "r4"], cost: 1, delay_ms: 38}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 29}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 10}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 15}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 33}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 40}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 12}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 15}
    - {ends: ["r2", "r7"], cost: 1, delay_ms: 16}
    - {ends: ["r10", "r5"], cost: 1, delay_ms: 26}
    - {ends: ["r2", "r10"], cost: 1, delay_ms: 11}
