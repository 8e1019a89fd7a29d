# A question that was asked twice went unanswered, which was held against a correct link.
name: "fuzz-101672"
seed: 101672
duration_s: 80
protocol: {k: 3, max_compromised: 4, interval_s: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r6", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.194, attack: {routers: ["r2"], action: delay, rate: 0.02, customer: "s0", delay_ms: 10000, cover: wire, also: [block]}}
  - {at_s: 10.795, cut: [["r5", "r2"]], for_s: 0.06}
  - {when: first_verdict, crash: ["r6"], for_s: 2.908, disk: torn}
  - {at_s: 0.334, cut: [["r2", "r5"]], for_s: 0.692}
  - {when: first_verdict, clock_step: {routers: ["r3"], by_ms: 3600000}, for_s: 1.72}
  - {at_s: 15.418, crash: ["r3"], for_s: 3.055}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 3}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 8}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 9}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 4}
    - {ends: ["r6", "r1"], cost: 1, delay_ms: 5}
