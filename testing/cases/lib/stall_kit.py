"""Additions to small_chain: delay, jitter, loss and duplicates on the links to and between the replicas, and a steady load.

All that goes to or from a replica's address passes a TUN device, behind which a small program holds it. No rate is limited."""

import os
import struct
import subprocess
import time

import core_tools
from core_tools import Traffic, sign
from small_chain import CHILDREN, DIR, say, sh

SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define TICKS 8192
struct packet { struct packet *next; int size; unsigned char data[]; } *first[TICKS], *last[TICKS];
struct kind { long delay, jitter, loss, in_order, bytes, twice; };
static long latest[65536];
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000 + t.tv_nsec / 1000000; }
int main(int count, char **args) {
    volatile struct kind *kinds = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(args[1], O_RDWR), 0);
    static unsigned char in[65536], between[65536];
    struct pollfd tuns[2];
    for (int i = 0; i < 2; i++) {
        struct ifreq request = {.ifr_name = "far0", .ifr_flags = IFF_TUN | IFF_NO_PI};
        request.ifr_name[3] += i, tuns[i] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
        if (ioctl(tuns[i].fd, TUNSETIFF, &request)) return 1;
    }
    for (long done = now(), size;; poll(tuns, 2, 1)) {
        for (int i = 0; i < 2; i++) for (int n = 0; n < 256 && (size = read(tuns[i].fd, in, sizeof in)) > 0; n++) {
            int from = in[20] << 8 | in[21], to = in[22] << 8 | in[23], caller = to == 7400 ? from : to;
            if (to == 7400) between[caller] = i;
            volatile struct kind *kind = kinds + between[caller];
            kind->bytes += size;
            if (random() % 1000 < kind->loss) continue;
            long due = now() + kind->delay + random() % (kind->jitter + 1), *flow = latest + (caller ^ (to == 7400) << 15);
            if (kind->in_order) *flow = due = due > *flow ? due : *flow;
            for (int copies = 1 + (random() % 100000 < kind->twice); copies--;) {
                struct packet *p = malloc(sizeof *p + size);
                p->next = 0, p->size = size, memcpy(p->data, in, size), due %= TICKS;
                if (first[due]) last[due]->next = p; else first[due] = p;
                last[due] = p;
            }
        }
        for (long at = now();; done++) {
            for (struct packet *p; (p = first[done % TICKS]); free(p)) first[done % TICKS] = p->next, size = write(tuns[0].fd, p->data, p->size);
            if (done >= at) break;
        }
    }
}
"""
open(f"{DIR}/far.c", "w").write(SOURCE)
open(f"{DIR}/links", "wb").write(bytes(4096))
sh(
    f"cc -O2 -w -o {DIR}/far {DIR}/far.c && ip addr add 10.8.0.254/24 dev lo && ip rule add pref 100 lookup local && ip rule del pref 0"
)
for n in (0, 1):
    sh(
        f"ip tuntap add far{n} mode tun && ip link set far{n} mtu 1500 txqueuelen 20000 up && ip route add default dev far{n} table {7 + n}"
    )
    for setting, value in ((f"far{n}/accept_local", 1), (f"far{n}/rp_filter", 0), ("all/rp_filter", 0)):
        open(f"/proc/sys/net/ipv4/conf/{setting}", "w").write(str(value))
# The replicas' packets, known by their groups, leave by the second device.
sh(
    "ip rule add pref 9 iif lo fwmark 1 lookup 8 && ip rule add pref 10 iif lo to 10.8.0.0/24 lookup 7 && "
    "nft 'add table ip far; add chain ip far out { type route hook output priority 0; }; "
    "add rule ip far out meta skgid 40000-40002 ip daddr 10.8.0.0/24 meta mark set 1'"
)
CHILDREN.append(subprocess.Popen(["nice", "-n", "-15", f"{DIR}/far", f"{DIR}/links"]))


def ledger_afar(node):
    """For a Chain's `each`. The links between gateways stay perfect."""
    if node.role == "ledger":
        node.host = f"10.8.0.{node.number + 1}"
        node.listen = node.address = f"{node.host}:7400"


def set_links(between_replicas, delay_ms=0, jitter_ms=0, loss_percent=0, in_order=False, twice_percent=0):
    """Each packet takes from `delay_ms` to `delay_ms + jitter_ms`, each way. With `in_order`, none overtakes another.
    `twice_percent` of the packets are followed at once by a copy."""
    with open(f"{DIR}/links", "r+b") as file:
        file.seek(48 * between_replicas)
        file.write(struct.pack("4q", delay_ms, jitter_ms, round(loss_percent * 10), in_order))
        file.seek(8, os.SEEK_CUR)
        file.write(struct.pack("q", round(twice_percent * 1000)))


def carried():
    """The bytes between clients and replicas, and between replicas."""
    return struct.unpack("12q", open(f"{DIR}/links", "rb").read(96))[4::6]


def load(chain, rate, size):
    core_tools.sign = lambda chain, expiry, _: sign(chain, expiry, size)
    return Traffic(chain, rate=rate, repeats=0, tight=0)


def settled(chain):
    return max(node.status().get("settled", 0) for node in chain.ledger)


def watch(chain, traffic, seconds, every=12):
    """Gives the longest that a saved promise has been seen unsettled, and how many were saved and settled at the end."""
    end, worst, said, before = time.monotonic() + seconds, 0, time.monotonic(), carried()
    while time.monotonic() < end:
        time.sleep(1)
        now, length = time.monotonic(), settled(chain)
        saved = [(at, verdict[0]) for at, verdict in list(traffic.answers.values()) if type(verdict) is tuple]
        age = now - min((at for at, index in saved if index >= length), default=now)
        worst = max(worst, age)
        if now >= said + every:
            rates = [round((b - a) * 8e-6 / (now - said), 1) for a, b in zip(before, carried())]
            say(
                f"saved {len(saved)}, settled {length}, oldest unsettled {age:.0f} s, Mbit/s to and within the ledger {rates}, load {os.getloadavg()[0]:.0f}"
            )
            said, before = now, carried()
    return worst, len(saved), length
