# Failed a check once: see journal/replaced/starving-flows.md.
name: "soak-9002394"
seed: 9002394
duration_s: 240
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 1.5
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r10", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r1", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 104.912, impair: {links: [["r5", "r0"]], delay_ms: 150}, for_s: 0.436}
  - {at_s: 27.835, surge: {customer: "c0", factor: 2}, for_s: 12.846}
  - {at_s: 54.479, cut: [["r4", "r0"]], for_s: 2.52}
  - {at_s: 175.531, cut: [["r2", "r1"]], for_s: 0.947}
  - {at_s: 91.961, cut: [["r4", "r3"]], for_s: 0.442, one_way: true}
  - {at_s: 171.757, crash: ["r4"], for_s: 2.026, disk: old}
  - {at_s: 51.731, disk_full: ["r10"], for_s: 4.222}
  - {at_s: 63.509, disk_full: ["r7"], for_s: 0.45}
  - {at_s: 101.6, drain: ["r0"], for_s: 0.417}
  - {at_s: 157.422, partition: ["r2", "r3", "r5", "r8", "r10"], for_s: 13.167}
  - {at_s: 73.073, pause: ["r8"], for_s: 2.554}
  - {at_s: 172.685, crash: ["r0", "r3", "r6", "r8", "r10"], for_s: 2.143}
  - {at_s: 176.803, cut: [["r2", "r3"]], for_s: 14.262}
  - {at_s: 37.114, crash: ["r4"], for_s: 2.683}
  - {at_s: 166.531, crash: ["r9", "r0", "r1", "r2", "r3", "r4", "r5", "r6", "r7", "r8", "r10"], for_s: 5.747, disk: torn}
  - {at_s: 74.669, pause: ["r3"], for_s: 2.621}
  - {at_s: 71.168, impair: {routers: ["r8"], delay_ms: 1500}, for_s: 7.593}
  - {at_s: 60.651, cut: [["r0", "r3"]], for_s: 2.178}
  - {at_s: 68.351, pause: ["r0"], for_s: 0.499}
  - {at_s: 56.212, disk_full: ["r2"], for_s: 0.759}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 3}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 8}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 7}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 4}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 2}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 4}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 4}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 10}
    - {ends: ["r8", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r10", "r7"], cost: 1, delay_ms: 5}
