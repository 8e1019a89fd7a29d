# Fast reroute

Traffic leaves a silent link before the link is down: see [failover](../docs/failover.md).
