# Two honest failures, a minute apart, kept a starving flow off its route for ten.
name: "soak-9000567"
seed: 9000567
duration_s: 240
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 135.046, pardon: ["r6"]}
  - {at_s: 43.449, crash: ["r0", "r1", "r2", "r3", "r4", "r5", "r6", "r7"], for_s: 7.408, disk: empty}
  - {at_s: 26.426, impair: {routers: ["r4"], wire_loss: 0.6}, for_s: 0.47}
  - {at_s: 119.289, pause: ["r3"], for_s: 2.729}
  - {at_s: 62.504, pause: ["r0"], for_s: 3.593}
  - {at_s: 69.137, disk_full: ["r0"], for_s: 0.234}
  - {at_s: 177.288, drain: ["r5"], for_s: 2.149}
  - {at_s: 32.643, surge: {customer: "c0", factor: 2}, for_s: 1.952}
  - {at_s: 139.343, crash: ["r4"], for_s: 0.04}
  - {at_s: 157.918, clock_step: {routers: ["r3"], by_ms: -500}, for_s: 0.165}
  - {at_s: 19.453, partition: ["r2", "r1", "r5", "r6"], for_s: 0.296, one_way: true}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 2}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 8}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 5}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 6}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 3}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 2}
    - {ends: ["r5", "r3"], cost: 1, delay_ms: 4}
