#!/usr/bin/python3
"""Small HTTP requests beside bulk TCP of the same customer: the kernel and Tallymesh in turn. Needs root.

Four routers in a row, whose middle cable is slowed to 100 Mbit/s with a buffer of 50 ms. Each second 40 requests fetch
20 kB, each on a new connection. Prints the table of journal/decisions/ranks.md.
"""
import argparse
import json
import socket
import socketserver
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tcp
from namespaces import eventually
from plain_mesh import Mesh

SERVER = ("10.1.1.2", 8080)
ANSWER = b"HTTP/1.0 200 OK\r\n\r\n" + bytes(20_000)
REQUESTS_PER_SECOND = 40
WARM_UP_SECONDS = 3
LOADS = [("cubic", 8), ("cubic", 64), ("bbr", 8)]


class Answer(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.recv(1024)
        self.request.sendall(ANSWER)


def fetch(due: float) -> float:
    time.sleep(max(0, due - time.monotonic()))
    start = time.monotonic()
    with socket.create_connection(SERVER, timeout=60) as connection:
        connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
        assert connection.makefile("rb").read(len(ANSWER)) == ANSWER
    return 1000 * (time.monotonic() - start)


def fetch_for(seconds: int) -> list[float]:
    start = time.monotonic() + WARM_UP_SECONDS
    with ThreadPoolExecutor(64) as pool:
        return sorted(pool.map(fetch, (start + n / REQUESTS_PER_SECOND for n in range(seconds * REQUESTS_PER_SECOND))))


def measure(mesh: Mesh, control: str, flows: int, seconds: int) -> list[float]:
    mesh.left.start(sys.executable, __file__, "--role", "server", **tcp.QUIET)
    mesh.right.start("iperf3", "--server", "--one-off", **tcp.QUIET)
    eventually(lambda: mesh.left.run("ss -Hltn") and mesh.right.run("ss -Hltn"), "both servers to listen")
    with ThreadPoolExecutor() as pool:
        client = pool.submit(mesh.right.run, f"{sys.executable} {__file__} --role client --seconds {seconds}")
        lasts = WARM_UP_SECONDS + seconds + 1
        bulk = mesh.left.run(f"iperf3 --json -c {tcp.FAR_HOST} -C {control} -P {flows} -t {lasts}")
    times = json.loads(client.result())
    goodput = json.loads(bulk)["end"]["sum_received"]["bits_per_second"] / 1e6
    return [goodput, times[len(times) // 2], times[len(times) * 99 // 100]]


def compare(seconds: int) -> None:
    tcp.LINKS["certified-middle"] = ([2], 98)
    print("| bulk TCP | routers | Mbit/s | median request, ms | 99th percentile |\n" + "|---" * 5 + "|")
    for control, flows in LOADS:
        for system in ("kernel", "tallyd"):
            with tcp.network(system, "certified-middle") as mesh:
                mesh["b"].host.run("tc qdisc replace dev to-c root tbf rate 100mbit burst 32k latency 50ms")
                figures = " | ".join(f"{figure:.0f}" for figure in measure(mesh, control, flows, seconds))
                print(f"| {flows} {control} | {system} | {figures} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--role", choices=["server", "client"], help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.role == "server":
        socketserver.ThreadingTCPServer.request_queue_size = 128
        socketserver.ThreadingTCPServer(SERVER, Answer).serve_forever()
    elif options.role == "client":
        print(json.dumps(fetch_for(options.seconds)))
    else:
        compare(options.seconds)


if __name__ == "__main__":
    main()
