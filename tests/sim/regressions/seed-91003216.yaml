# lasting harm is excluded: r0 did harm for 30 s from 9.74 s, and 60 s later was not excluded everywhere
name: "fuzz-91003216"
seed: 91003216
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 9.025, attack: {routers: ["r0"], action: delay, rate: 0.05, customer: "s1", delay_ms: 10000, cover: wire, also: [frame, shuffle]}}
  - {at_s: 16.253, cut: [["r2", "r0"]], for_s: 0.209, one_way: true}
  - {at_s: 21.728, pardon: ["r0"]}
  - {at_s: 3.158, disk_full: ["r2"], for_s: 1.437}
  - {at_s: 0.034, impair: {links: [["r2", "r0"]], delay_ms: 150}, for_s: 7.194}
  - {when: first_verdict, clock_step: {routers: ["r8"], by_ms: -10000}, for_s: 0.315}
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
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 1}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r0"], cost: 2, delay_ms: 1}
    - {ends: ["r8", "r1"], cost: 2, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 1}
    - {ends: ["r1", "r4"], cost: 3, delay_ms: 1}
