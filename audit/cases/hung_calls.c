// While the file $HUNG exists, each call named in $HUNG_CALLS hangs if its file's path contains $HUNG_PATH.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

long syscall(long, ...);
int access(const char *, int), usleep(unsigned);
long readlink(const char *, char *, size_t);

static void at_path(const char *call, const char *path) {
    if (path && strstr(getenv("HUNG_CALLS"), call) && strstr(path, getenv("HUNG_PATH")))
        while (!access(getenv("HUNG"), 0)) usleep(20000);
}

static void at_file(const char *call, int file) {
    char link[40], path[512] = {0};
    if (access(getenv("HUNG"), 0)) return;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) at_path(call, path);
}

#define WRAP(name, wait)                                              \
    long name(long a, long b, long c, long d, long e) {               \
        static long (*real)(long, long, long, long, long);            \
        if (!real) real = dlsym(RTLD_NEXT, #name);                    \
        wait;                                                         \
        return real(a, b, c, d, e);                                   \
    }

WRAP(fsync, at_file("sync", a))
WRAP(fdatasync, at_file("sync", a))
WRAP(write, at_file("write", a))
WRAP(pwrite64, at_file("write", a))
WRAP(pread64, at_file("read", a))
WRAP(open64, at_path("open", (char *)a))
WRAP(opendir, at_path("open", (char *)a))
WRAP(unlink, at_path("unlink", (char *)a))
WRAP(statx, (at_path("stat", (char *)b), at_file("stat", a)))
