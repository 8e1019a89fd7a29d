"""One end of a flow of 1,000 numbered messages a second, for failover.py. The receiver prints what it saw, as JSON.

gap_client.py send|receive udp|tcp SOURCE SINK PORT SECONDS
"""
import json
import socket
import sys
import time
from collections.abc import Callable

RATE, SIZE = 1000, 125
PATIENCE_S = 10


def send(wire: socket.socket, source: str, sink: tuple[str, int], count: int) -> None:
    wire.bind((source, 0))
    wire.connect(sink)
    if wire.type == socket.SOCK_STREAM:
        wire.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start = time.monotonic()
    for number in range(count):
        time.sleep(max(0, start + number / RATE - time.monotonic()))
        try:
            wire.sendall(number.to_bytes(4, "big").ljust(SIZE))
        except OSError:
            if wire.type == socket.SOCK_STREAM:  # a datagram is only lost, while its host has no route
                raise


def receive(wire: socket.socket, sink: tuple[str, int], count: int) -> None:
    wire.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    wire.bind(sink)
    is_tcp = wire.type == socket.SOCK_STREAM
    if is_tcp:
        wire.listen()
    print("listening", flush=True)
    read: Callable[[int], bytes] = wire.recv
    if is_tcp:
        read = wire.accept()[0].makefile("rb").read
    highest, arrived, reordered, gap, last = -1, 0, 0, 0.0, None
    try:
        while highest < count - 1 and (message := read(SIZE)):
            number, now = int.from_bytes(message[:4], "big"), time.monotonic()
            gap, last = max(gap, now - (last or now)), now
            highest, arrived, reordered = max(highest, number), arrived + 1, reordered + (number < highest)
    except TimeoutError:
        gap = PATIENCE_S
    print(json.dumps({"gap_s": round(gap, 4), "lost": count - arrived, "reordered": reordered}))


if __name__ == "__main__":
    role, kind, source, sink, port, seconds = sys.argv[1:]
    socket.setdefaulttimeout(PATIENCE_S)
    with socket.socket(type=socket.SOCK_STREAM if kind == "tcp" else socket.SOCK_DGRAM) as end:
        if role == "send":
            send(end, source, (sink, int(port)), round(RATE * float(seconds)))
        else:
            receive(end, (sink, int(port)), round(RATE * float(seconds)))
