# An attacker's harm lasted although there was another way.
name: "fuzz-7020248"
seed: 7020248
duration_s: 80
protocol: {k: 1, max_compromised: 2, interval_s: 1}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r1", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.792, attack: {routers: ["r2"], action: misroute, rate: 0.05, cover: congestion, ballast: false}}
  - {at_s: 22.29, cut: [["r2", "r1"]], for_s: 12.983, one_way: true}
  - {at_s: 17.117, drain: ["r0"], for_s: 6.422}
  - {at_s: 7.337, impair: {links: [["r3", "r0"]], capacity_mbps: 0.05}, for_s: 11.908}
  - {at_s: 15.084, pardon: ["r2"]}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 69, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 29, delay_ms: 0}
    - {ends: ["r3", "r0"], cost: 9, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 83, delay_ms: 1}
    - {ends: ["r2", "r4"], cost: 53, delay_ms: 0}
