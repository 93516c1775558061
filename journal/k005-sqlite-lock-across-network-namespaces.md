# K5: two Node.js processes in different network namespaces could both own a SQLite file

Status: fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** The lock was an abstract socket, whose name belongs to a network namespace. SQLite's own lock ends when the owner's process closes any descriptor of the file, as a copy does.

**Fix.** On Linux the SDK takes a `flock` on `PATH-lock`, as the Go SDK does. Node.js has no call for it, so the SDK passes the descriptor to the program `flock`. The lock belongs to the open file, and outlasts that program. A deletion of the lock file fails the next commit. A native addon was tried earlier, and crashed on Node.js 20.

The first fix kept the socket for a process that could not run `flock`, so that every program for release 0.2.0 would still start. But that process did not see the `flock` of another, even in the same namespace, and any failure to start the program selected the socket silently. Now such an open fails with `storage`, and the message names the program. No lock without it was safe:

| Lock without the program | Result |
|---|---|
| A socket in the file's directory, which has permissions and no namespace | Tried: `fs.cp` of the directory then fails with `ERR_FS_CP_SOCKET`. |
| A POSIX lock on another file, which only SQLite opens | A copy of the directory ends it too. |
| A file with a process ID or a time | Containers have separate process IDs, and a paused owner looks like a dead one. |
| A second Node.js process that holds a POSIX lock | Not built. A kill of that process ends the lock while the owner still writes, and it does not exclude an owner with `flock`. |

A process of release 0.2.0 takes no `flock`, so only SQLite's lock excludes it.

**Test.** In `sqlite-file.test.ts`: "the lock is a flock, which no network namespace confines", "a commit fails after the lock file is deleted", "an open fails without the program flock, and leaves the file usable" and "an open reports the error of the program flock". All failed before their fix; in the third, a second process opened the file beside its owner.

**Cost.** An image without `flock`, such as a distroless one, must add it, and the process must be allowed to start programs. Each open starts a process, and the empty file `PATH-lock` stays.
