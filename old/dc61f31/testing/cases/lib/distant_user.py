"""Additions to small_chain: a long round trip to the nodes' APIs. TCP to and from 10.8.0.1 is held behind a TUN device."""

import fcntl
import os
import queue
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from client_tools import background, command, new_key, read_log, through
from small_chain import finish, say, sh


def lay_link(round_trip_ms):
    tun, held = os.open("/dev/net/tun", os.O_RDWR), queue.Queue()
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH22x", b"far0", 0x1001))
    sh(
        "ip link set far0 mtu 65000 up && ip addr add 10.8.0.254/24 dev lo && ip route add default dev far0 table 7 && "
        "ip rule add pref 100 lookup local && ip rule del pref 0 && ip rule add pref 10 iif lo ipproto tcp to 10.8.0.0/24 lookup 7"
    )
    for setting, value in (("far0/accept_local", 1), ("far0/rp_filter", 0), ("all/rp_filter", 0)):
        open(f"/proc/sys/net/ipv4/conf/{setting}", "w").write(str(value))

    def take():
        while packet := os.read(tun, 1 << 16):
            held.put((time.monotonic() + round_trip_ms / 2000, packet))

    def give():
        for due, packet in iter(held.get, None):
            time.sleep(max(0, due - time.monotonic()))
            os.write(tun, packet)

    background(take)
    background(give)


def distant(node):
    node.api_host, node.url = "0.0.0.0", f"http://10.8.0.1:{node.port}"


def finish_with_three_sends(chain, *flags):
    gateway, (key, _) = chain.gateways[0], new_key("user")

    def send(number):
        start = time.monotonic()
        done = command("send", *through(chain, gateway.url), *flags, "--key", key, "--nonce", number, f"pay {number}")
        say(
            f"send exits with {done.returncode} after {time.monotonic() - start:.1f} s:",
            done.stderr.strip()[:230].replace("\n", " | "),
        )
        return done.returncode != 0

    failed = sum(ThreadPoolExecutor(3).map(send, range(3)))
    time.sleep(2)
    gateway.url = f"http://127.0.0.1:{gateway.port}"
    ordered = sum(bytes.fromhex(entry["payload"]).startswith(b"pay") for entry in read_log(chain, gateway))
    finish(not failed, f"{failed} of 3 sends failed; {ordered} of the 3 payments are in the final log")
