/* With LD_PRELOAD, fails reads of a range of one inode with EIO, as unreadable sectors do.
 * UNREADABLE_RANGE is "inode start_offset stop_offset". */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_unreadable(int descriptor, const off64_t *offset, size_t count) {
    long long inode, start, stop;
    struct stat status;
    if (sscanf(getenv("UNREADABLE_RANGE"), "%lld %lld %lld", &inode, &start, &stop) != 3
        || fstat(descriptor, &status) || !S_ISREG(status.st_mode) || status.st_ino != inode)
        return 0;
    off64_t position = offset ? *offset : lseek(descriptor, 0, SEEK_CUR);
    if (position >= stop || position + (long long)count <= start)
        return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *buffer, size_t count) {
    if (is_unreadable(descriptor, NULL, count))
        return -1;
    return syscall(SYS_read, descriptor, buffer, count);
}

ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t offset) {
    if (is_unreadable(descriptor, &offset, count))
        return -1;
    return syscall(SYS_pread64, descriptor, buffer, count, offset);
}

ssize_t sendfile64(int target, int descriptor, off64_t *offset, size_t count) {
    if (is_unreadable(descriptor, offset, count))
        return -1;
    return syscall(SYS_sendfile, target, descriptor, offset, count);
}
