"""Shifts the wall clock that one process sees, by a preloaded library."""

import os
import struct

from small_chain import DIR, sh

open(f"{DIR}/shift.c", "w").write(r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *shift;
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int r = real(id, t);
    if (id == CLOCK_REALTIME && shift) t->tv_sec += *shift;
    return r;
}
__attribute__((constructor)) static void init(void) { shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SHIFT"), O_RDONLY), 0); }
""")
sh(f"cc -O2 -shared -fPIC -o {DIR}/shift.so {DIR}/shift.c -ldl")


def shift(node, seconds):
    file = os.open(f"{node.dir}/shift", os.O_RDWR | os.O_CREAT)
    os.write(file, struct.pack("<q", seconds))
    os.close(file)
    node.env = {"LD_PRELOAD": f"{DIR}/shift.so", "SHIFT": f"{node.dir}/shift"}
