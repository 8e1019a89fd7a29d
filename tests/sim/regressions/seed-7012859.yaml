# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-7012859"
seed: 7012859
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 10.214, attack: {routers: ["r1"], action: drop, rate: 0.05, customer: "s0", only_when_full: true, cover: restart}, for_s: 10.143}
  - {at_s: 6.896, attack: {routers: ["r5"], action: drop, rate: 0.3, customer: "s1", cover: silence}}
  - {at_s: 8.028, impair: {links: [["r6", "r7"]], wire_loss: 0.6}, for_s: 0.601}
  - {at_s: 20.072, crash: ["r3"], for_s: 7.524, disk: empty}
  - {at_s: 18.165, crash: ["r8"], for_s: 1.904}
  - {at_s: 17.94, surge: {customer: "c0", factor: 4}, for_s: 0.125}
  - {at_s: 5.097, disk_full: ["r8"], for_s: 0.101}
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
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 17}
    - {ends: ["r2", "r1"], cost: 36, delay_ms: 22}
    - {ends: ["r3", "r2"], cost: 76, delay_ms: 30}
    - {ends: ["r4", "r3"], cost: 66, delay_ms: 15}
    - {ends: ["r5", "r4"], cost: 72, delay_ms: 9}
    - {ends: ["r6", "r5"], cost: 93, delay_ms: 14}
    - {ends: ["r7", "r6"], cost: 84, delay_ms: 18}
    - {ends: ["r8", "r7"], cost: 68, delay_ms: 33}
    - {ends: ["r9", "r8"], cost: 24, delay_ms: 4}
    - {ends: ["r0", "r9"], cost: 40, delay_ms: 8}
    - {ends: ["r6", "r8"], cost: 6, delay_ms: 10}
    - {ends: ["r1", "r6"], cost: 10, delay_ms: 39}
    - {ends: ["r8", "r2"], cost: 52, delay_ms: 27}
    - {ends: ["r9", "r3"], cost: 91, delay_ms: 33}
