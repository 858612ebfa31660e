// Has each sync of a file in a `pool` take 1.2 s, for as long as the file $SLOW_SYNCS exists.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (!access(getenv("SLOW_SYNCS"), F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/pool")) usleep(1200000);
    return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
