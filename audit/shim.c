// Loaded into each node with LD_PRELOAD. It gives that one process a wrong clock, a full disk, failing reads or a stalled
// relay, and marks on each file how much of it is synced, so that a loss of power can take the rest. It also notes
// each time that the relay has stood still, for whatever reason.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

// Shared with the recorder, which changes it while the node runs.
static volatile struct { long clock_ahead_s, disk_is_full, reads_fail, syncs_fall_short, relay_stalls, cache_lost_at; } *dials;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void attach(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    dials = mmap(0, sizeof *dials, PROT_READ, MAP_SHARED, open(getenv("AUDIT_DIALS"), O_RDONLY), 0);
}

static int is_relay(void) {
    char name[16];
    return !prctl(PR_GET_NAME, name) && !strcmp(name, "relay");
}

// The relay looks at the clock ten times a second, unless it is paused or the machine does not let it run.
static void note_stall(void) {
    static __thread enum { UNKNOWN, RELAY, OTHER } thread;
    static __thread double last;
    struct timespec time;
    if ((thread = thread ?: is_relay() ? RELAY : OTHER) != RELAY) return;
    real_clock_gettime(CLOCK_REALTIME, &time);
    double now = time.tv_sec + time.tv_nsec / 1e9;
    if (last && now - last > 0.2) {
        int file = open(getenv("AUDIT_STALLS"), O_WRONLY | O_CREAT | O_APPEND, 0644);
        dprintf(file, "%.3f %.3f\n", last, now);
        close(file);
    }
    last = now;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    while (dials->relay_stalls && is_relay()) usleep(1000);
    note_stall();
    int result = real_clock_gettime(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += dials->clock_ahead_s;
    return result;
}

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t offset) {
    if (dials->disk_is_full) return errno = ENOSPC, -1;
    return syscall(SYS_pwrite64, file, bytes, size, offset);
}

ssize_t pread64(int file, void *bytes, size_t size, off64_t offset) {
    struct stat about;
    if (dials->reads_fail) return errno = EIO, -1;
    if (dials->cache_lost_at && !fstat(file, &about) && about.st_mtime < dials->cache_lost_at) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, size, offset);
}

// Only what was written before the call counts. The pause widens the gap that an early OK would fall into.
static int sync_and_mark(int file, long call) {
    struct stat before;
    char mark[24];
    if (fstat(file, &before)) return -1;
    usleep(8000);
    if (syscall(call, file)) return -1;
    long size = before.st_size;
    if (dials->syncs_fall_short && size > 1 << 16) size -= size / 10;
    fsetxattr(file, "user.synced", mark, sprintf(mark, "%ld", size), 0);
    return 0;
}

int fsync(int file) { return sync_and_mark(file, SYS_fsync); }
int fdatasync(int file) { return sync_and_mark(file, SYS_fdatasync); }
