# Recovery from a fault took a second too long, or lost a few packets late.
name: "soak-2461363159"
seed: 2461363159
duration_s: 240
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 0
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r8", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 17.852, partition: ["r5", "r0", "r1", "r3", "r8", "r10"], for_s: 0.254}
  - {at_s: 115.143, crash: ["r1", "r3", "r5", "r6", "r9", "r10"], for_s: 11.713, disk: old}
  - {at_s: 35.696, clock_step: {routers: ["r7"], by_ms: 10000}, for_s: 1.764}
  - {at_s: 119.837, pardon: ["r6"]}
  - {at_s: 91.283, drain: ["r6"], for_s: 5.477}
  - {at_s: 148.611, cut: [["r9", "r8"]], for_s: 0.458, one_way: true}
  - {at_s: 144.664, clock_step: {routers: ["r2"], by_ms: 3600000}, for_s: 0.701}
  - {at_s: 61.917, pause: ["r9"], for_s: 2.43}
  - {at_s: 0.143, drain: ["r9"], for_s: 0.666}
  - {at_s: 78.63, partition: ["r2", "r4", "r7"], for_s: 0.655}
  - {at_s: 102.84, clock_step: {routers: ["r10"], by_ms: -10000}, for_s: 1.919}
  - {at_s: 0.17, crash: ["r1"], for_s: 0.449, disk: empty}
  - {at_s: 148.223, drain: ["r9"], for_s: 0.307}
  - {at_s: 9.537, cut: [["r4", "r3"]], for_s: 13.461}
  - {at_s: 127.265, surge: {customer: "c0", factor: 4}, for_s: 0.407}
  - {at_s: 178.215, clock_step: {routers: ["r3", "r2", "r4"], by_ms: -500}, for_s: 5}
  - {at_s: 178.215, crash: ["r3", "r0", "r1", "r2", "r4", "r5", "r6", "r7", "r8", "r9", "r10"], for_s: 1.971}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 9}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 7}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 9}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 10}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 8}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 5}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 2}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 7}
    - {ends: ["r6", "r0"], cost: 1, delay_ms: 8}
