// After $GOOD_READS reads, each fails with a chance of $FAILING_PERCENT in a hundred, drawn from $READ_SEED.
#define _GNU_SOURCE
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    static _Atomic long reads;
    long nth = ++reads;
    uint64_t draw = (uint64_t)(nth + (atol(getenv("READ_SEED")) << 20)) * 0x9e3779b97f4a7c15;
    draw = (draw ^ draw >> 32) * 0x9e3779b97f4a7c15 >> 32;
    if (nth > atol(getenv("GOOD_READS")) && (long)(draw % 100) < atol(getenv("FAILING_PERCENT"))) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, size, at);
}
