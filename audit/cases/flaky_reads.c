// After $GOOD_READS reads, $BAD_READS fail. Unless $FLAKY_INODE is 0, only those of the file with that inode count.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    static _Atomic long reads;
    long inode = atol(getenv("FLAKY_INODE"));
    struct stat about;
    if (!inode || (!fstat(file, &about) && (long)about.st_ino == inode)) {
        long nth = reads++ - atol(getenv("GOOD_READS"));
        if (nth >= 0 && nth < atol(getenv("BAD_READS"))) return errno = EIO, -1;
    }
    return syscall(SYS_pread64, file, bytes, size, at);
}
