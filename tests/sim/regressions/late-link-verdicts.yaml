# An attacker's late verdicts on its own links made every router skip every epoch.
name: "fuzz-1213"
seed: 1213
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r5", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r7", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.278, attack: {routers: ["r8"], action: delay, rate: 1, delay_ms: 10000, cover: restart, also: [late]}}
  - {at_s: 19.896, clock_step: {routers: ["r6"], by_ms: 500}, for_s: 0.442}
  - {at_s: 7.532, crash: ["r1", "r0", "r2", "r3", "r4", "r5", "r6", "r7", "r8", "r9", "r10"], for_s: 0.199, disk: old}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 17}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 3}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 19}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 31}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 26}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 37}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 38}
    - {ends: ["r9", "r8"], cost: 2, delay_ms: 10}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 24}
    - {ends: ["r0", "r10"], cost: 2, delay_ms: 6}
    - {ends: ["r2", "r6"], cost: 2, delay_ms: 37}
    - {ends: ["r3", "r8"], cost: 3, delay_ms: 39}
    - {ends: ["r1", "r5"], cost: 2, delay_ms: 29}
    - {ends: ["r2", "r5"], cost: 3, delay_ms: 8}
    - {ends: ["r7", "r0"], cost: 3, delay_ms: 23}
