# A router boots with a wrong clock, and must take its neighbours' time before the only way can be used.
duration_s: 40
network: {queue_delay_ms: 20}
topology:
  routers: [{name: a}, {name: m}, {name: z}]
  links: [{ends: [a, m], cost: 1, delay_ms: 2}, {ends: [m, z], cost: 1, delay_ms: 2}]
traffic: {pps_per_router: 0, streams: [{name: s, from: a, to: z, pps: 100, size: 200}]}
events:
  - {at_s: 5, clock_step: {routers: [m], by_ms: -3600000}, for_s: 30}
  - {at_s: 6, crash: [m], for_s: 1}
