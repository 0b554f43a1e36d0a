"""Shared by the weather cases: links with jitter and a rate, clocks, slow syncs, and disks that lose power."""

import atexit
import fcntl
import os
import struct
import subprocess
import sys

from small_chain import CHILDREN, DIR, sh

CONTROL = "--control" in sys.argv
HEAD = "#define _GNU_SOURCE\n" + "".join(
    f"#include <{h}.h>\n"
    for h in "dlfcn errno fcntl linux/if linux/if_tun poll stdlib string sys/ioctl sys/mman sys/syscall time unistd".split()
)
LINKS = r"""
struct p { struct p *next; int size; unsigned char d[]; } *first[16384], *last[16384];
struct line { int delay, jitter, loss, twice, kbit; }; long busy[2][256];
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
int main(int c, char **a) {
    volatile struct line *L = mmap(0, 8192, PROT_READ, MAP_SHARED, open(a[1], O_RDONLY), 0);
    static unsigned char in[65536]; struct ifreq r = {.ifr_name = "far0", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK), size; long tick = now() / 1000;
    if (ioctl(tun, TUNSETIFF, &r)) return 1;
    for (;;) {
        for (int n = 0; n < 256 && (size = read(tun, in, sizeof in)) > 0; n++) {
            long at = now(), wait = 0; int copies = 1, jitter = 0;
            for (int side = 0; side < 2 && copies; side++) {
                int host = in[15 + 4 * side]; struct line l = L[host]; long *b = &busy[side][host];
                if (l.kbit) { if (*b < at) *b = at; if (*b - at > 200000) { copies = 0; break; } *b += size * 8000L / l.kbit; wait += *b - at; }
                wait += l.delay * 500; if (l.jitter > jitter) jitter = l.jitter;
                if (rand() % 200 < l.twice) copies = 2;
                if (rand() % 200 < l.loss) copies = 0;
            }
            while (copies--) {
                long ms = wait / 1000 + (jitter ? rand() % jitter : 0);
                if (!ms) { write(tun, in, size); continue; }
                struct p *p = malloc(sizeof *p + size); int k = (at / 1000 + ms) & 16383;
                p->next = 0, p->size = size, memcpy(p->d, in, size);
                if (first[k]) last[k]->next = p; else first[k] = p;
                last[k] = p;
            }
        }
        for (long t = now() / 1000; tick <= t; tick++)
            for (struct p *p; (p = first[tick & 16383]); free(p)) first[tick & 16383] = p->next, write(tun, p->d, p->size);
        poll(&(struct pollfd){tun, POLLIN}, 1, 1);
    }
}
"""
MACHINE = r"""
static int (*real)(clockid_t, struct timespec *); static volatile long *k;
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int r = real(id, t); if (id == CLOCK_REALTIME && k) t->tv_sec += k[0];
    return r;
}
static int slowly(long call, int fd) {
    for (long ms = 0; ms < k[1]; ms += 5) usleep(5000);
    return k[2] ? (errno = EIO, -1) : syscall(call, fd);
}
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
int fsync(int fd) { return slowly(SYS_fsync, fd); }
__attribute__((constructor)) static void init(void) { k = mmap(0, 24, PROT_READ, MAP_SHARED, open(getenv("KNOBS"), O_RDONLY), 0); }
"""


def poke(path, offset, data):
    file = os.open(path, os.O_RDWR | os.O_CREAT)
    os.pwrite(file, data, offset)
    os.close(file)


def on_links(node):
    """For a Chain's `each`. The ledger's links stay as they are."""
    if not os.path.exists(f"{DIR}/far"):
        open(f"{DIR}/far.c", "w").write(HEAD + LINKS), poke(f"{DIR}/lines", 0, bytes(8192))
        sh(
            f"cc -O2 -w -o {DIR}/far {DIR}/far.c && ip tuntap add far0 mode tun && ip link set far0 mtu 65000 txqueuelen 20000 up && "
            "ip addr add 10.8.0.254/24 dev lo && ip route add default dev far0 table 7 && ip rule add pref 100 lookup local && ip rule del pref 0 && "
            "ip rule add pref 10 iif lo ipproto udp to 10.8.0.0/24 lookup 7"
        )
        for setting, value in (("far0/accept_local", 1), ("far0/rp_filter", 0), ("all/rp_filter", 0)):
            open(f"/proc/sys/net/ipv4/conf/{setting}", "w").write(str(value))
        CHILDREN.append(subprocess.Popen([f"{DIR}/far", f"{DIR}/lines"]))
    if node.role != "ledger":
        node.host = f"10.8.0.{node.port - 8000 + 1}"
        node.listen = node.address = f"{node.host}:7400"


def line(node, delay=0, jitter=0, loss=0, twice=0, kbit=0):
    """Each end adds half of its delay (ms), loss and duplicates (%). The larger jitter counts."""
    poke(f"{DIR}/lines", 20 * (node.port - 7999), struct.pack("<5i", delay, jitter, loss, twice, kbit))


def on_machine(node):
    if not os.path.exists(f"{DIR}/machine.so"):
        open(f"{DIR}/machine.c", "w").write(HEAD + MACHINE)
        sh(f"cc -O2 -w -shared -fPIC -o {DIR}/machine.so {DIR}/machine.c -ldl")
    poke(f"{node.dir}/knobs", 0, bytes(24))
    node.env = {"LD_PRELOAD": f"{DIR}/machine.so", "KNOBS": f"{node.dir}/knobs"}


def knob(node, name, value):
    """The clock's error in seconds, a sync's time in milliseconds, or whether syncs fail."""
    poke(f"{node.dir}/knobs", 8 * ["clock", "sync", "eio"].index(name), struct.pack("<q", value))


def on_disk(node, megabytes=1500):
    """Puts the data folder on a loop disk with ext4, in this script's mount namespace."""
    os.makedirs(node.data, exist_ok=True)
    sh(
        f"truncate -s 0 {node.dir}/disk && truncate -s {megabytes}M {node.dir}/disk && mkfs.ext4 -q -b 4096 -N 8192 -J size=4 {node.dir}/disk && "
        f"mount -o loop,discard {node.dir}/disk {node.data} && rmdir {node.data}/lost+found"
    )
    atexit.register(subprocess.run, ["umount", "-lq", node.data])


def power_cut(nodes):
    """Kills the nodes and drops what their own loop disks have not synced."""
    [node.process.kill() for node in nodes]
    for node in nodes:
        folder = os.open(node.data, os.O_RDONLY)
        device = os.fstat(folder).st_dev
        assert os.path.ismount(node.data) and os.major(device) == 7 and device != os.stat(node.dir).st_dev, (
            "not this node's loop disk"
        )
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # shut down with no flush
        os.close(folder)
    for node in nodes:
        node.process.wait()
        sh(
            f"(umount -q {node.data} || (sleep 1; umount {node.data})) && mount -o loop,discard {node.dir}/disk {node.data}"
        )
