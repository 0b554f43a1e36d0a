"""Sets this machine's clock by another's, since stages that span machines are only as good as their clocks."""

import socket
import struct
import time

EXCHANGES = 200


def tell(port: int) -> None:
    """Answers each datagram with the time, until none has come for half a minute."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("", port))
        server.settimeout(30)
        try:
            while True:
                asked, asker = server.recvfrom(8)
                server.sendto(asked + struct.pack("q", time.time_ns()), asker)
        except TimeoutError:
            pass


def follow(host: str, port: int) -> None:
    """The quickest exchange met the fewest queues, so its two halves are the most alike."""
    exchanges = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(5)
        for _ in range(EXCHANGES):
            client.sendto(struct.pack("q", time.time_ns()), (host, port))
            sent, theirs = struct.unpack("qq", client.recv(16))
            round_trip = time.time_ns() - sent
            exchanges.append((round_trip, theirs - sent - round_trip // 2))
    round_trip, offset = min(exchanges)
    time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + offset)
    print(f"moved by {offset / 1e6:.2f} ms, round trip {round_trip / 1e6:.2f} ms")
