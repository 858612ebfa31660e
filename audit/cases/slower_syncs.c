// Has each sync take $SYNC_MS for as long as the file $SLOW_SYNCS exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {
    if (!access(getenv("SLOW_SYNCS"), F_OK)) usleep(1000 * atoi(getenv("SYNC_MS")));
    return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
