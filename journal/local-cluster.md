# A cluster on one machine

**No supervisor.** Nothing may restart a killed node, and `status` must work whatever is down. So there is only a file
that says what should run, and commands that compare it with what does.

**Is that process alive?** A pid in a file is wrong in two ways that fault tests provoke: in a container with no reaper
a killed node stays a zombie, which `kill -0` takes for alive, and a reused pid would have `silt down` kill a stranger.
Comparing start times in `/proc` fixes both, on Linux only. Instead each process holds a POSIX lock on its pid file, and
`F_GETLK` names the holder. The files are outside the nodes' folders, because tests delete and replace those.

A process that was just killed holds its lock a little longer. So a held lock is not enough for `silt start`: it waits
until the process answers over HTTP with that pid, or the lock is free.

**When is it up?** A node knows that it has caught up a heartbeat before the log does, and the log places tablets by
what it knows. So `silt up` returns when `silt.nodes`, read through every query node, shows every node up. For a new
cluster on the emulator that took 1.2 s.

**Ports for tests.** Asking the kernel for a free port does not reserve a block, and its ports are the ones that
outgoing connections take while a killed node is away. Tests use fixed blocks below that range, and claim one by
listening on a port in it: that holds across processes and ends with its owner.

**Cleaning up after a test that is killed.** Nodes outlive `silt up` on purpose, so no parent's death reaches them. Each
test cluster has a shell that waits for its input to close, then runs `silt down` and removes the folder. Two seconds
after `kill -9` of the test program, its eight processes and its folder were gone.
