// Keeps in $SYNCED_PLEDGE what a loss of power would leave of the pledge: its bytes as of its last sync.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int keep(long call, int file) {
    char link[64], path[4096] = {0}, bytes[1 << 16];
    sprintf(link, "/proc/self/fd/%d", file);
    int result = syscall(call, file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/state.pool-end")) {
        int from = open(path, O_RDONLY), to = open(getenv("SYNCED_PLEDGE"), O_WRONLY | O_CREAT | O_TRUNC, 0600);
        for (ssize_t size; (size = read(from, bytes, sizeof bytes)) > 0;) write(to, bytes, size);
        close(from), close(to);
    }
    return result;
}
int fsync(int file) { return keep(SYS_fsync, file); }
int fdatasync(int file) { return keep(SYS_fdatasync, file); }
