// Keeps in $SYNCED what a loss of power would leave of the one small file that a process overwrites in place and syncs.
// While the file $DISK_FAILS exists, writes fail. With $SYNCS_DO_NOTHING the disk lies.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t offset) {
    if (!access(getenv("DISK_FAILS"), F_OK)) return errno = EIO, -1;
    return syscall(SYS_pwrite64, file, bytes, size, offset);
}

// The pause widens the gap that an early endorsement would fall into.
int fdatasync(int file) {
    char bytes[8192], draft[4096];
    if (getenv("SYNCS_DO_NOTHING")) return 0;
    ssize_t size = pread(file, bytes, sizeof bytes, 0);
    usleep(40000);
    snprintf(draft, sizeof draft, "%s.new", getenv("SYNCED"));
    int copy = open(draft, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    return write(copy, bytes, size) == size && !close(copy) ? rename(draft, getenv("SYNCED")) : -1;
}
