"""Two plain routers, joined by parallel cables that are no faster than their certificates say."""
import json
import subprocess

from namespaces import eventually
from plain_mesh import Mesh


class Pair(Mesh):
    """With `source_ports`, the cables are one circuit: a bundle, in which the kernel picks a member by the ports."""

    def __init__(self, folder, cables, mbps, source_ports=0):
        super().__init__(folder, {"a-b": 1}, log_level="info")
        a, b = self["a"].host, self["b"].host
        self.devices = {"a": ["to-b"], "b": ["to-a"]}
        addresses = [[f"198.18.{n}.1", f"198.18.{n}.2"] for n in range(1, cables + 1)]
        for n, (near, far) in enumerate(addresses[1:], 2):
            a.cable(f"to-b{n}", [f"{near}/24"], b, f"to-a{n}", [f"{far}/24"])
            self.devices["a"].append(f"to-b{n}")
            self.devices["b"].append(f"to-a{n}")
        shaper = f"tbf rate {mbps}mbit burst {max(mbps // 2, 80)}k latency 50ms"
        for name, devices in self.devices.items():
            for device in devices:
                self[name].host.run(f"tc qdisc add dev {device} root {shaper}")
        self.wires = self.description["links"][0]
        self.circuits = [{"addresses": pair, "capacity_mbps": mbps} for pair in addresses]
        if source_ports:
            self.bundle(addresses)
            self.wires |= {"capacity_mbps": 0.9 * cables * mbps, "source_ports": source_ports}
        else:
            self.certify(cables)

    def certify(self, count):
        self.wires.clear()
        self.wires |= {"ends": ["a", "b"]} | (self.circuits[0] if count == 1 else {"circuits": self.circuits[:count]})

    def bundle(self, addresses):
        ends = self.wires["addresses"] = ["198.19.0.1", "198.19.0.2"]
        for near, name in enumerate("ab"):
            hops = " ".join(f"nexthop via {pair[1 - near]}" for pair in addresses)
            self[name].host.run(f"sysctl -qw net.ipv4.fib_multipath_hash_policy=1; ip address add {ends[near]} dev lo\n"
                                f"ip route add {ends[1 - near]} {hops}")
            self.entry(name)["settings"] = {"underlay_devices": self.devices[name]}

    def cut(self, cable, match=""):
        """From a to b only, and the carrier stays up."""
        rule = f"type filter hook prerouting priority -450; iifname {self.devices['b'][cable]} {match} drop;"
        self["b"].host.run(f"nft 'table inet fault {{ chain cut {{ {rule} }}; }}'")

    def mend(self):
        self["b"].host.run("nft delete table inet fault")

    def link_at(self, name):
        return self[name].status()["neighbors"][0]

    def await_circuits(self, *states):
        for name in "ab":
            eventually(lambda: tuple(one["state"] for one in self.link_at(name)["circuits"]) == states,
                       f"{name} to see {states}")

    def bytes_by_cable(self):
        return [json.loads(self["a"].host.run(f"ip -s -j link show {device}"))[0]["stats64"]["tx"]["bytes"]
                for device in self.devices["a"]]

    def tcp_mbps(self, seconds):
        """Of one flow."""
        self["b"].host.start("iperf3", "-s", "-1", "-i", "0", "--forceflush", stdout=subprocess.PIPE).stdout.readline()
        report = self["a"].host.run(f"iperf3 -J -c {self['b'].address} -B {self['a'].address} -O 1 -t {seconds}")
        return json.loads(report)["end"]["sum_received"]["bits_per_second"] / 1e6
