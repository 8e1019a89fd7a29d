# What `run` adds to each scenario on one machine: the timetables of README.md, as far as a scenario's events can play them.
# A loss of power is only a kill here, and nothing is starved on purpose.
hosts:
  - &host0 [a0, b0, c0, d0]
  - &host1 [a1, b1, c1, d1]
  - &host2 [a2, b2, c2, d2]
  - &host3 [a3, b3, c3, d3]
  - &host4 [a4, b4, c4, d4]
  - &host5 [a5, b5, c5, d5]
  - &all [a0, b0, c0, d0, a1, b1, c1, d1, a2, b2, c2, d2, a3, b3, c3, d3, a4, b4, c4, d4, a5, b5, c5, d5]
network: {clock_skew_ms: 200, wire_loss: 0.005}
delay_between_hosts_ms: 10
scenarios:  # the longest first
  surge: []
  rest:
    - {at_s: 20, crash: *host0, for_s: 3}
    - {at_s: 40, crash: *host0, for_s: 3}
  scenario:
    - {when: first_verdict, crash: *host4, for_s: 3}
    - {when: first_verdict, partition: *host4, for_s: 16}
    - {at_s: 57, crash: *host2, for_s: 3, disk: empty}
    - {at_s: 69, pause: *host1, for_s: 5}
    - {at_s: 81, partition: *host5, one_way: true, for_s: 6}
    - {at_s: 91, clock_step: {routers: *host3, by_ms: 30000}}
    - {at_s: 93, partition: *host2, one_way: true, for_s: 5}
    - {at_s: 105, partition: [a1, b1, c1, d1, a2, b2, c2, d2, a3, b3, c3, d3], for_s: 24}
    - {at_s: 151, crash: *all, for_s: 3}
  strain:
    - {at_s: 10, disk_full: *host5, for_s: 18}
    - {at_s: 40, crash: *host2, for_s: 3, disk: old}
    - {at_s: 125, crash: *all, for_s: 3}
  rolling: []
  upkeep: []
  full:
    - {at_s: 45, pause: *host0, for_s: 3}
    - {at_s: 50, attack: {routers: [{stream: core, hop: 1}], action: drop, rate: 0.05, customer: core, cover: congestion, declare: true}}
    - {at_s: 60, crash: *host3, for_s: 2}
  hostile:
    - {at_s: 19, pause: *host0, for_s: 3}
    - {at_s: 44, clock_step: {routers: *host3, by_ms: 30000}}
    - {at_s: 45, crash: *host3, for_s: 2}
    - {at_s: 74, clock_step: {routers: *host1, by_ms: -3600000}}
    - {at_s: 75, crash: *host1, for_s: 2}
