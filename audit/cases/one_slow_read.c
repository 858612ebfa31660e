// Has the next read take $READ_MS, once the file $SLOW_READ exists. That is removed.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    if (!unlink(getenv("SLOW_READ"))) usleep(1000 * atoi(getenv("READ_MS")));
    return syscall(SYS_pread64, file, bytes, size, at);
}
