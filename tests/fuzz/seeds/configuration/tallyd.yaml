operator_key: operator.pub
key: router.key
certificate: router.cert
listen: 127.0.0.1:7475
neighbors: {b: 127.0.0.2:7475}
customers: {acme: [192.0.2.0/24, "2001:db8::/32"]}
tun: tally0
routes: [10.0.0.0/8]
metrics: "[::1]:9475"
log_level: debug
observe_only: true
interval_s: 2
dead_time_ms: 250
batch_ms: 1
datagram_bytes: 1472
