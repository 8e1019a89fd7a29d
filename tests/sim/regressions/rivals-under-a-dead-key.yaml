# After a pardon, requests under the dead key were cited as rivals, grants were rejected, and a sound segment became lossy.
name: "fuzz-101558"
seed: 101558
duration_s: 80
protocol: {k: 2, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: imix
  new_flows: 0
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r7", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.328, attack: {routers: ["r0"], action: delay, rate: 0.02, delay_ms: 400, cover: restart}}
  - {at_s: 0, attack: {routers: ["r7", "r3"], action: none, rate: 0, cover: none, also: [mute]}}
  - {at_s: 20.969, disk_full: ["r0"], for_s: 1.828}
  - {at_s: 23.566, pardon: ["r1"]}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 7}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 7}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 10}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 8}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 6}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 7}
    - {ends: ["r8", "r2"], cost: 1, delay_ms: 7}
    - {ends: ["r8", "r6"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 1}
