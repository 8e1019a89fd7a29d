# A delay of 1.5 s passed for a wrong clock: routers stepped to it, and their links stayed down for long after.
name: "soak-3338649481"
seed: 3338649481
duration_s: 240
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 5
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r5", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 183.578, crash: ["r4", "r0", "r1", "r2", "r3", "r5"], for_s: 1.268}
  - {at_s: 83.78, crash: ["r1"], for_s: 0.866, disk: torn}
  - {at_s: 78.546, pardon: ["r4"]}
  - {at_s: 29.585, impair: {routers: ["r2"], delay_ms: 1500}, for_s: 9.244}
  - {at_s: 100.451, cut: [["r4", "r2"]], for_s: 6.287}
  - {at_s: 180.719, drain: ["r3"], for_s: 1.972}
  - {at_s: 159.792, cut: [["r4", "r2"]], for_s: 0.022}
  - {at_s: 131.072, drain: ["r4"], for_s: 0.124}
  - {at_s: 15.542, cut: [["r5", "r2"]], for_s: 0.055, one_way: true}
  - {at_s: 122.1, cut: [["r1", "r2"]], for_s: 1.856}
  - {at_s: 30.165, surge: {customer: "c0", factor: 2}, for_s: 0.108}
  - {at_s: 121.204, crash: ["r3"], for_s: 2.229, disk: old}
  - {at_s: 11.328, cut: [["r0", "r3"]], for_s: 3.445}
  - {at_s: 33.147, crash: ["r5"], for_s: 1.542, disk: torn}
  - {at_s: 19.986, crash: ["r1", "r2", "r3"], for_s: 2.531, disk: torn}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 4}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r2"], cost: 2, delay_ms: 7}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 10}
