"""How a process ends (A)."""

import os
import subprocess
import tempfile

from harness import SILT, case

# glibc reads a thread's descriptor once more after it has marked the thread as detached. This does so too, but one call is preempted first.
SLOW_DETACH = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int pthread_detach(void *thread) {
    int result = ((int (*)(void *))dlsym(RTLD_NEXT, "pthread_detach"))(thread);
    static int calls;
    if (++calls == 24) usleep(50000);
    (void)*(volatile char *)thread;
    return result;
}
"""


@case
def a_command_does_not_crash_as_it_exits():
    """A-91."""
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library := f"{folder}/slow.so"], input=SLOW_DETACH, text=True, check=True)
        environment = os.environ | {"LD_PRELOAD": library, "TOKIO_WORKER_THREADS": "32"}
        statuses = {subprocess.run([SILT, "status", "--dir", folder], env=environment, cwd=folder, capture_output=True).returncode for _ in range(60)}
    assert statuses == {1}, f"it ended with {statuses}"
