# K5: two Node.js processes in different network namespaces could both own a SQLite file

Status: partly fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** The lock was an abstract socket, whose name belongs to a network namespace. SQLite's own lock ends when the owner's process closes any descriptor of the file, as a copy does.

**Fix.** On Linux the SDK takes a `flock` on `PATH-lock`, as the Go SDK does. Node.js has no call for it, so the SDK passes the descriptor to the program `flock`. The lock belongs to the open file, and outlasts that program. A deletion of the lock file fails the next commit. A native addon was tried earlier, and crashed on Node.js 20.

**Open.** A process that cannot run `flock`, as in a distroless image, falls back to the socket. Refusing to open would stop programs that work with release 0.2.0. Between such a process, or one of release 0.2.0, and one that has `flock`, there is only SQLite's lock.

With two such owners, the first one's next commit fails once the other has written ([K6](k006-overwrite-during-transaction.md)). In one run with two network namespaces, the file kept the returned commits of both. By the code, a loss needs transactions that overlap.

| Lock without the program | Result |
|---|---|
| A socket in the file's directory, which has permissions and no namespace | Tried: `fs.cp` of the directory then fails with `ERR_FS_CP_SOCKET`. |
| A POSIX lock on another file | A copy of the directory ends it too. |
| A file with a process ID or a time | Containers have separate process IDs, and a paused owner looks like a dead one. |
| A second Node.js process that holds a POSIX lock | Not built. It takes a process for each open store, and does not exclude an owner with `flock`. |

**Test.** "the lock is a flock, which no network namespace confines" and "a commit fails after the lock file is deleted" in `sqlite-file.test.ts`. Both failed before the fix. The fallback has the expected failure of [K37](k037-local-user-takes-sqlite-lock.md).

**Cost.** Each open starts a process, and the empty file `PATH-lock` stays.
