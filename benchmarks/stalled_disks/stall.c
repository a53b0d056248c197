/* For LD_PRELOAD: positioned reads, writes and syncs block while the file $STALL_PATH exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static void wait_for_disk(void) {
    const char *path = getenv("STALL_PATH");
    while (path && access(path, F_OK) == 0) usleep(20000);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    wait_for_disk();
    return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) {
    return pwrite64(descriptor, data, size, offset);
}

ssize_t preadv64v2(int descriptor, const struct iovec *parts, int count, off64_t offset, int flags) {
    wait_for_disk();
    return syscall(SYS_preadv2, descriptor, parts, count, offset, 0, flags);
}

int fsync(int descriptor) {
    wait_for_disk();
    return syscall(SYS_fsync, descriptor);
}
