protocol: {k: 1, max_compromised: 1}
settings: {customers: {acme: [192.0.2.0/24]}}
routers:
  - {name: a, address: 127.0.0.1, prefixes: [192.0.2.0/24], site: x, lat: 1, lon: 2}
  - {name: b, address: "[::1]:7000", prefixes: ["2001:db8::/32"], settings: {observe_only: true}}
links:
  - {ends: [a, b], addresses: [127.0.0.3, 127.0.0.4], cost: 5, capacity_mbps: 10}
