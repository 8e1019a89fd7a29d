"""Debian's FRR and BIRD as iBGP speakers on a router's host. They peer between certified addresses, across the mesh."""
import shutil
import subprocess
import tempfile
from pathlib import Path

from namespaces import eventually

QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


class Frr:
    def __init__(self, router, peers, preference, names_source=False):
        self.host, self.temporary = router.host, tempfile.TemporaryDirectory()  # FRR's user must be able to reach it
        self.folder = Path(self.temporary.name)
        shutil.chown(self.folder, "frr", "frr")
        lines = ["router bgp 64500", f"bgp router-id {router.address}", "no bgp default ipv4-unicast"]
        lines += ["no bgp network import-check", f"bgp default local-preference {preference}", "timers bgp 1 6"]
        for family, address in (("ipv4", "address"), ("ipv6", "address6")):
            for peer in (getattr(peer, address) for peer in peers):
                lines += [f"neighbor {peer} {line}" for line in ("remote-as internal", "timers connect 1")]
                lines += [f"neighbor {peer} update-source {getattr(router, address)}"]
                lines += [f"address-family {family} unicast", f"neighbor {peer} activate", "exit-address-family"]
        sources = []
        for family, address in (("ip", router.address), ("ipv6", router.address6)) if names_source else ():
            sources += [f"route-map {family} permit 1", f"set src {address}", "exit"]
            sources += [f"{family} protocol bgp route-map {family}"]
        self.start("zebra", sources)
        self.start("bgpd", lines)

    def start(self, name, lines):
        stem = self.folder / name
        stem.with_suffix(".conf").write_text("\n".join([*lines, ""]))
        files = ["-f", f"{stem}.conf", "-i", f"{stem}.pid", "-z", self.folder / "zserv", "--vty_socket", self.folder]
        self.host.start(f"/usr/lib/frr/{name}", "-P", "0", *files, **QUIET)
        eventually(lambda: stem.with_suffix(".vty").exists() and (self.folder / "zserv").exists(), f"{name} to start")

    def ask(self, *lines):
        return self.host.run(f"vtysh --vty_socket {self.folder} " + " ".join(f"-c '{line}'" for line in lines))

    def redistribute_the_kernels_routes(self):
        for family in ("ipv4", "ipv6"):
            self.ask("configure", "router bgp 64500", f"address-family {family} unicast", "redistribute kernel")

    def add_static_routes(self, gateways):
        """By prefix. None makes a null route."""
        self.start("staticd", [f"{'ipv6' if ':' in prefix else 'ip'} route {prefix} {gateway or 'Null0 200'}"
                               for prefix, gateway in gateways.items()])

    def has_a_session(self):
        return "state = Established" in self.ask("show bgp neighbors")

    def known_routes(self):
        return self.ask("show ip route", "show ipv6 route", "show bgp ipv4 unicast", "show bgp ipv6 unicast")

    def announce(self, *prefixes, verb=""):
        for prefix in prefixes:
            family = f"address-family {'ipv6' if ':' in prefix else 'ipv4'} unicast"
            self.ask("configure", "router bgp 64500", family, f"{verb}network {prefix}")

    def withdraw(self, *prefixes):
        self.announce(*prefixes, verb="no ")


class Bird:
    def __init__(self, router, peers, preference, names_source=False):
        self.host, self.folder, self.prefixes = router.host, router.folder, set()
        self.fixed = f"router id {router.address}; protocol device {{}}\n"
        for family, address, mesh in (("ipv4", "address", "10.0.0.0/8"), ("ipv6", "address6", "2001:db8::/32")):
            source = f"krt_prefsrc = {getattr(router, address)};" if names_source else ""
            # Left to itself, BIRD names only the device of a point-to-point link, and not the next hop.
            self.fixed += f"""protocol static {{ {family}; route {mesh} via "tally0"; }}
                protocol kernel {{ {family} {{ export filter {{
                    if source != RTS_BGP then reject;
                    if ifname = "tally0" then {{ onlink = true; gw = bgp_next_hop; {source} }}
                    accept; }}; }}; }}\n"""
            for peer in (getattr(peer, address) for peer in peers):
                self.fixed += f"""protocol bgp {{
                    local {getattr(router, address)} as 64500; neighbor {peer} internal;
                    hold time 6; connect delay time 1; connect retry time 1; error wait time 1, 1;
                    {family} {{ import all; next hop self; export filter {{
                        if proto != "own_{family}" then reject; bgp_local_pref = {preference}; accept; }}; }}; }}\n"""
        self.write()
        self.host.start("env", "-C", self.folder, "bird", "-f", "-c", "bird.conf", "-s", "bird.sock", **QUIET)
        ask = f"cd {self.folder}; birdc -s bird.sock show status"  # the socket is there before BIRD listens
        eventually(lambda: " ready." in self.host.run(ask, check=False), "BIRD to start")

    def write(self):
        text = self.fixed
        for family in ("ipv4", "ipv6"):
            routes = "".join(f"route {p} blackhole; " for p in self.prefixes if (":" in p) == (family == "ipv6"))
            text += f"protocol static own_{family} {{ {family}; {routes}}}\n"
        (self.folder / "bird.conf").write_text(text)

    def redistribute_the_kernels_routes(self):
        self.fixed = self.fixed.replace("protocol kernel {", "protocol kernel { learn; scan time 1;")
        self.announce()

    def add_static_routes(self, gateways):
        for prefix, gateway in gateways.items():
            family, way = "ipv6" if ":" in prefix else "ipv4", f"via {gateway}" if gateway else "unreachable"
            self.fixed += f"protocol static {{ {family} {{ preference 1; }}; route {prefix} {way}; }}\n"
        self.announce()

    def has_a_session(self):
        return "Established" in self.host.run(f"cd {self.folder}; birdc -s bird.sock show protocols")

    def known_routes(self):
        return self.host.run(f"cd {self.folder}; birdc -s bird.sock show route")

    def announce(self, *prefixes):
        self.prefixes |= set(prefixes)
        self.write()
        self.host.run(f"cd {self.folder}; birdc -s bird.sock configure")

    def withdraw(self, *prefixes):
        self.prefixes -= set(prefixes)
        self.announce()
