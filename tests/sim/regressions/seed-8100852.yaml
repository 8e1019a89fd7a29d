# A faulty ingress sent toward a link that was down, and sound segments were `unstable`: see journal/bugs/open/down-but-used.md.
name: "fuzz-8100852"
seed: 8100852
duration_s: 80
protocol: {k: 2, max_compromised: 4, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 100
  customers: 20
  zipf: 0
  sizes: 200
  new_flows: 0.05
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r8", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r10", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.195, attack: {routers: ["r9"], action: drop, rate: 0.02, on_s: 1.89, off_s: 1.247, cover: silence}}
  - {at_s: 0.952, attack: {routers: ["r4"], action: none, rate: 1, customer: "s0", cover: lie, also: [frame, greed]}}
  - {at_s: 19.078, cut: [["r6", "r5"]], for_s: 11.91, one_way: true}
  - {at_s: 6.536, pardon: ["r4"]}
  - {at_s: 0.147, crash: ["r8"], for_s: 2.507}
  - {when: first_verdict, cut: [["r10", "r2"]], for_s: 14.097}
  - {at_s: 1.128, clock_step: {routers: ["r9"], by_ms: 3600000}, for_s: 1.748}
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
    - {ends: ["r1", "r0"], cost: 76, delay_ms: 13}
    - {ends: ["r2", "r1"], cost: 41, delay_ms: 28}
    - {ends: ["r3", "r2"], cost: 55, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 36, delay_ms: 16}
    - {ends: ["r5", "r4"], cost: 19, delay_ms: 18}
    - {ends: ["r6", "r5"], cost: 49, delay_ms: 3}
    - {ends: ["r7", "r6"], cost: 93, delay_ms: 28}
    - {ends: ["r8", "r7"], cost: 66, delay_ms: 27}
    - {ends: ["r9", "r8"], cost: 70, delay_ms: 38}
    - {ends: ["r10", "r9"], cost: 82, delay_ms: 31}
    - {ends: ["r0", "r10"], cost: 67, delay_ms: 20}
    - {ends: ["r2", "r0"], cost: 2, delay_ms: 7}
    - {ends: ["r9", "r0"], cost: 90, delay_ms: 3}
    - {ends: ["r10", "r2"], cost: 36, delay_ms: 6}
    - {ends: ["r9", "r2"], cost: 35, delay_ms: 14}
    - {ends: ["r3", "r10"], cost: 60, delay_ms: 25}
