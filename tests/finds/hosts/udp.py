"""send TO PORT RATE SECONDS [FROM [TOS]]: steady datagrams.  count PORT SECONDS: prints how many came."""
import socket
import sys
import time

s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
n, began = 0, time.monotonic()
if sys.argv[1] == "send":
    to, port, rate, seconds, *more = sys.argv[2:]
    if more:
        s.bind((more[0], 0))
    while n < float(rate) * float(seconds) and time.monotonic() - began < float(seconds) + 2:
        if n > (time.monotonic() - began) * float(rate):
            time.sleep(0.0001)
            continue
        try:
            s.sendto(b"x" * 100, (to, int(port)))
        except OSError:
            pass
        n += 1
else:
    s.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
    s.bind(("", int(sys.argv[2])))
    s.settimeout(0.1)
    while time.monotonic() - began < float(sys.argv[3]):
        try:
            s.recv(2000)
            n += 1
        except TimeoutError:
            pass
print(n)
