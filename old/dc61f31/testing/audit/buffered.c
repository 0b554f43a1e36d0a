// Makes a node write through the page cache, for machines whose power cut keeps direct writes.
// With -DNO_SYNC it also skips every sync, which a cut must then expose.
//   cc -shared -fPIC -o buffered.so buffered.c && LD_PRELOAD=./buffered.so tidewater run ...
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    return openat(AT_FDCWD, path, flags & ~O_DIRECT, mode);
}

#ifdef NO_SYNC
int fsync(int file) { return 0; }
int fdatasync(int file) { return 0; }
#endif
