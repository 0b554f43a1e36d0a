"""Libraries for LD_PRELOAD, which give an unchanged program another disk or kernel."""

from small_chain import DIR, sh

HEADERS = "errno.h fcntl.h stdio.h stdlib.h sys/file.h sys/socket.h sys/syscall.h unistd.h"

# Each sync takes as many milliseconds as the file named by SLOW says.
SLOW_SYNCS = """
static int slowly(long call, int fd) {
    int ms = 0;
    FILE *file = fopen(getenv("SLOW"), "r");
    if (file) fscanf(file, "%d", &ms), fclose(file);
    usleep(ms * 1000);
    return syscall(call, fd);
}
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
int fsync(int fd) { return slowly(SYS_fsync, fd); }
"""

# All processes that name one file in DISK read MB_S megabytes a second between them.
SLOW_READS = """
ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) {
    ssize_t got = syscall(SYS_pread64, fd, buffer, count, offset);
    if (got <= 0) return got;
    int disk = open(getenv("DISK"), O_CREAT | O_RDWR, 0600);
    flock(disk, LOCK_EX);
    usleep(got / atoi(getenv("MB_S")));
    close(disk);
    return got;
}
"""


def library(source):
    """Builds one of those, and gives its path."""
    includes = "".join(f"#include <{header}>\n" for header in HEADERS.split())
    with open(f"{DIR}/preload.c", "w") as file:
        file.write(f"#define _GNU_SOURCE\n{includes}{source}")
    sh(f"cc -shared -fPIC -o {DIR}/preload.so {DIR}/preload.c")
    return f"{DIR}/preload.so"
