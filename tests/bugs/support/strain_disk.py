"""A disk that hangs: reads, writes and syncs of the files under one folder block until it is released."""
import contextlib
import os
import subprocess
import tempfile

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void hang(int fd) {
    char hung[512], path[512], link[40]; int saved = errno; ssize_t n;
    sprintf(link, "/proc/self/fd/%d", fd);
    while ((n = readlink(FLAG, hung, 512)) > 0 && readlink(link, path, 512) >= n && !memcmp(hung, path, n)) usleep(50000);
    errno = saved;
}
#define WRAP(type, name, params, args) type name params { static type (*real) params; if (!real) real = dlsym(RTLD_NEXT, #name); hang(fd); return real args; }
WRAP(ssize_t, write, (int fd, const void *b, size_t n), (fd, b, n))
WRAP(ssize_t, pwrite64, (int fd, const void *b, size_t n, off64_t at), (fd, b, n, at))
WRAP(ssize_t, pread64, (int fd, void *b, size_t n, off64_t at), (fd, b, n, at))
WRAP(int, fsync, (int fd), (fd))
WRAP(int, fdatasync, (int fd), (fd))
"""


def hangable():
    """Call this before the cluster starts. It returns a context manager, which hangs a folder."""
    top = tempfile.mkdtemp()
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", f'-DFLAG="{top}/hung"', "-o", f"{top}/shim.so"], input=SHIM.encode(), check=True)
    os.environ["LD_PRELOAD"] = f"{top}/shim.so"

    @contextlib.contextmanager
    def hang(folder):
        os.symlink(folder + "/", f"{top}/hung")
        try: yield
        finally: os.remove(f"{top}/hung")
    return hang
