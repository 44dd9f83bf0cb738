// Preloaded into nodes by `damage.rs`. While $SYNC_FAULTS/PID.stall exists that process's syncs hang, and while
// $SYNC_FAULTS/PID.fail exists they fail.
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_set(const char *fault) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d.%s", getenv("SYNC_FAULTS"), getpid(), fault);
    return access(path, F_OK) == 0;
}

static int sync_badly(long call, int file) {
    while (is_set("stall")) usleep(10000);
    if (is_set("fail")) return errno = EIO, -1;
    return syscall(call, file);
}

int fsync(int file) { return sync_badly(SYS_fsync, file); }
int fdatasync(int file) { return sync_badly(SYS_fdatasync, file); }
