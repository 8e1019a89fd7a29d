"""IP packets of many kinds, sound and malformed, built byte by byte. A router reads no payload, so those are random."""
import random
import socket
import struct

HOP_BY_HOP, ICMP, TCP, UDP, IPV6, ROUTING, FRAGMENT, AH, ICMPV6, NO_NEXT = 0, 1, 6, 17, 41, 43, 44, 51, 58, 59
OLD_MOBILITY, PIM, VRRP, MOBILITY = 62, 103, 112, 135
DONT_FRAGMENT, MORE_FRAGMENTS = 0x4000, 0x2000
FIN, SYN, PUSH, ACK, ECE, CWR, AE = 0x1, 0x2, 0x8, 0x10, 0x40, 0x80, 0x100
CHECKSUM_AT = {ICMP: 2, ICMPV6: 2, TCP: 16, UDP: 6, VRRP: 6}
noise = random.Random(1).randbytes


def patched(packet, at, layout, value):
    return packet[:at] + struct.pack(layout, value) + packet[at + struct.calcsize(layout):]


def summed(data, at, pseudo_header=b""):
    words = pseudo_header + data + bytes(len(data) % 2)
    return patched(data, at, "!H", 0xFFFF - int.from_bytes(words, "big") % 0xFFFF)


def checked(protocol, body, addresses):
    """With its checksum, if it has room for one."""
    if protocol not in CHECKSUM_AT or len(body) < CHECKSUM_AT[protocol] + 2:
        return body
    pseudo_header = b"" if protocol == ICMP else addresses + struct.pack("!II", len(body), protocol)
    return summed(body, CHECKSUM_AT[protocol], pseudo_header)


def ipv4(protocol, body, flags=DONT_FRAGMENT, options=b"", tos=0, to="198.51.100.7", ttl=64):
    size, addresses = 20 + len(options), socket.inet_aton("192.0.2.9") + socket.inet_aton(to)
    header = struct.pack("!BBH2sHBBH", 0x40 + size // 4, tos, size + len(body), noise(2), flags, ttl, protocol, 0)
    return summed(header + addresses + options, 10) + checked(protocol, body, addresses)


def address6(text):
    return socket.inet_pton(socket.AF_INET6, text)


def ipv6(protocol, body, extension=None, source="2001:db8:a::9", to="2001:db8:b::7", hops=64):
    """An extension header is its type, and all but its first byte."""
    addresses = address6(source) + address6(to)
    body = checked(protocol, body, addresses)
    if extension:
        protocol, body = extension[0], bytes([protocol]) + extension[1] + body
    length = len(body) if len(body) <= 0xFFFF else 0
    return struct.pack("!IHBB", 0x60012345, length, protocol, hops) + addresses + body


def udp(size, port=7000):
    return struct.pack("!HHHH", 40000, port, 8 + size, 0) + noise(size)


def tcp(flags, size=0, options=b"", port=80):
    options += bytes(-len(options) % 4)
    offset = 5 + len(options) // 4
    return struct.pack("!HH8sHHI", 40000, port, noise(8), offset << 12 | flags, 65535, 0) + options + noise(size)


def icmp(kind, body, code=0):
    return struct.pack("!BBHI", kind, code, 0, 0) + body


def connection(port, sizes, opening=b"", options=b"", syn=SYN, tos=0):
    segments = [tcp(syn, 0, b"\x02\x04\x05\xb4" + opening, port), tcp(SYN | ACK, 0, opening, port)]
    segments += [tcp(ACK | PUSH * bool(size), size, options, port) for size in [0, *sizes]]
    return [ipv4(TCP, segment, tos=tos) for segment in [*segments, tcp(FIN | ACK, port=port)]]


def fragments(size, piece):
    whole = ipv4(UDP, udp(size), flags=0)
    for at in range(0, len(whole) - 20, piece):
        body, has_more = whole[20 + at:20 + at + piece], 20 + at + piece < len(whole)
        header = patched(patched(whole[:20], 2, "!H", 20 + len(body)), 6, "!H", MORE_FRAGMENTS * has_more | at // 8)
        yield summed(patched(header, 10, "!H", 0), 10) + body


def routing(kind, hops):
    left, last_entry = (hops - 1, hops - 1) if kind == 4 else (hops, 0)
    return ROUTING, bytes([2 * hops, kind, left, last_entry, 0, 0, 0]) + address6("2001:db8:b::7") * hops


def jumbo(length):
    return HOP_BY_HOP, b"\x00\xc2\x04" + struct.pack("!I", length)


def cut_short(packet, size):
    """Once with the length that it had, and once with an IP header that agrees with what is left."""
    at, length = (2, size) if packet[0] >> 4 == 4 else (4, size - 40)
    return [packet[:size], patched(packet[:size], at, "!H", length)]


TIMESTAMPS = b"\x01\x01\x08\x0a" + noise(8)
ROUTER_ALERT = HOP_BY_HOP, b"\x00\x05\x02\x00\x00\x01\x00"
WELL_FORMED = {
    "accurate-ecn": connection(80, [70, 1448], b"\xac\x02", TIMESTAMPS, SYN | ECE | CWR | AE, tos=1),
    "dns-over-tcp": connection(53, [58, 0, 226]),
    "dns-over-udp": [ipv4(UDP, udp(size, 53), flags=0) for size in (56, 224)],
    "fragments": [piece for size in range(1500, 6000, 300) for most in (552, 1480) for piece in fragments(size, most)],
    "http": connection(80, [605]),
    "icmp-errors": [ipv4(ICMP, icmp(3, ipv4(UDP, udp(size)), code=3)) for size in range(0, 500, 20)],
    "icmpv6": [ipv6(ICMPV6, icmp(134, bytes(8)), source="fe80::1", to="ff02::1", hops=255),
               ipv6(ICMPV6, icmp(130, bytes(20)), ROUTER_ALERT, "fe80::1", "ff02::1", hops=1),
               ipv6(ICMPV6, icmp(143, b""), ROUTER_ALERT, "fe80::2", "ff02::16", hops=1),
               ipv6(ICMPV6, icmp(128, noise(56)))],
    "ipv6-jumbogram": [ipv6(ICMPV6, icmp(128, noise(65520)), jumbo(65536))],
    "ipv6-no-next-header": [ipv6(NO_NEXT, noise(size)) for size in (0, 20)],
    "ipv6-routing-header": [ipv6(protocol, body, routing(0, hops))
                            for hops in (1, 2) for protocol, body in ((ICMPV6, icmp(128, b"")), (UDP, udp(0)))],
    "ipv6-segment-routing": [ipv6(IPV6, ipv6(ICMPV6, icmp(128, noise(56))), routing(4, 2))],
    "multipath-tcp": connection(22, range(0, 860, 3), b"\x1e\x0c\x00\x81" + noise(8), b"\x1e\x08\x20\x01" + noise(4)),
    "offloaded-ipv4": [ipv4(TCP, tcp(ACK | PUSH, 7240, TIMESTAMPS))],
    "offloaded-ipv6": [ipv6(TCP, tcp(ACK | PUSH, 7140, TIMESTAMPS))],
    "quic": [ipv6(UDP, udp(size, 443)) for size in [1200, 1200, *range(21, 1200, 75)]],
    "ssh": connection(22, [*range(1, 1448, 29), 1448], TIMESTAMPS, TIMESTAMPS, tos=0x48),
    "tcp-handshake": connection(80, [], b"\x04\x02" + TIMESTAMPS + b"\x03\x03\x07", TIMESTAMPS),
    "udp-of-all-sizes": [ipv4(UDP, udp(size), flags=DONT_FRAGMENT * (size % 2)) for size in range(2, 1473, 3)],
    # Byte-identical packets, which must not be taken for duplicates.
    "vrrp": [ipv4(VRRP, b"\x31\x01\x64\x01\x00\x64\x00\x00" + noise(4), to="224.0.0.18", ttl=255)] * 101
    + [ipv6(VRRP, b"\x31\x01\x64\x01\x00\x64\x00\x00" + noise(16), source="fe80::1", to="ff02::12", hops=255)] * 64,
}

SOUND4, SOUND6 = ipv4(UDP, udp(56)), ipv6(UDP, udp(56))
MALFORMED = {
    "no such version": [patched(SOUND6, 0, "B", version << 4) for version in range(16) if version != 6],
    "no source": [ipv6(ICMPV6, icmp(135, address6("fe80::1")), source="::", to="ff02::1:ff00:1", hops=255)],
    "ends in the IP header": [SOUND4[:size] for size in range(1, 20)] + [SOUND6[:size] for size in range(1, 40)],
    "header length": [patched(ipv4(UDP, udp(8)), 0, "B", 0x40 + words) for words in (0, 4, 10, 15)],
    "total length": [patched(SOUND4, 2, "!H", length) for length in (0, 19, len(SOUND4) + 1, 0x8000, 0xFFFF)],
    "payload length": [patched(SOUND6, 4, "!H", length) for length in (len(SOUND6) - 39, 0xFFFF)],
    "ends in the transport header": [
        packet for protocol in (ICMP, TCP, UDP, AH, PIM) for size in (20, 21, 24, 32, 34)
        for packet in cut_short(ipv4(protocol, noise(40)), size)],
    "ends in TCP's options": cut_short(ipv4(TCP, tcp(SYN, 0, TIMESTAMPS * 3)), 50),
    "ends in the packet that an error quotes": [
        packet for error, size in ((ipv4(ICMP, icmp(3, SOUND4)), 40), (ipv4(ICMP, icmp(11, SOUND4)), 60),
                                   (ipv6(ICMPV6, icmp(1, SOUND6)), 70)) for packet in cut_short(error, size)],
    "a route or timestamp option overruns the header": [
        packet for option in (7, 68, 131) for flags in (0, 0xDFF9, 0xE000)
        for packet in cut_short(ipv4(UDP, udp(20), flags, bytes([option, 200, 255]) + noise(13)), 36)],
    "ends in an extension header": [
        packet for header in (HOP_BY_HOP, ROUTING, FRAGMENT, OLD_MOBILITY, MOBILITY) for size in (40, 41, 45, 47, 48)
        for packet in cut_short(ipv6(ROUTING, noise(30), (header, b"\x30" + noise(6))), size)],
    "a fragment of less than no bytes": [patched(ipv6(UDP, udp(0), (FRAGMENT, noise(7))), 4, "!H", 0)],
    "a jumbogram that is none": [patched(ipv6(UDP, udp(400), extension), 4, "!H", 0)
                                 for extension in (jumbo(0xF0000000), jumbo(0), ROUTER_ALERT)],
}
