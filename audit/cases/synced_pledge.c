// Keeps in the folder $SYNCED what a loss of power would leave of the pledge and the watermark: their bytes as of their last sync.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int keep(long call, int file) {
    char link[64], path[4096] = {0}, copy[4096], bytes[1 << 16];
    sprintf(link, "/proc/self/fd/%d", file);
    int result = syscall(call, file);
    char *name = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : 0;
    if (name && (!strcmp(name, "/state.pool-end") || !strcmp(name, "/synced"))) {
        snprintf(copy, sizeof copy, "%s%s", getenv("SYNCED"), name);
        int from = open(path, O_RDONLY), to = open(copy, O_WRONLY | O_CREAT | O_TRUNC, 0600);
        for (ssize_t size; (size = read(from, bytes, sizeof bytes)) > 0;) write(to, bytes, size);
        close(from), close(to);
    }
    return result;
}
int fsync(int file) { return keep(SYS_fsync, file); }
int fdatasync(int file) { return keep(SYS_fdatasync, file); }
