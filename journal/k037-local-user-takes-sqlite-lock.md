# K37: any local user could block the opening of a Node.js SQLite file

Status: fixed

**Found** by reading.

**Cause.** The lock was an abstract socket on Linux and a named pipe on Windows. Any user can take either name first. A secret name would not help, because both systems list the names in use to every user.

**Fix.** On Linux, that of [K5](k005-sqlite-lock-across-network-namespaces.md): a `flock` on a file with mode 0600, without a fallback.

On Windows, a second SQLite connection keeps a `BEGIN IMMEDIATE` transaction open on the empty file `PATH-lock`, which has the access rights of its directory. There, SQLite's lock belongs to the file handle, so a copy does not end it. libuv's `UV_FS_O_EXLOCK` would be shorter, but it denies reading too, so a copy of the directory would fail.

**Test.** "a process without access to the file cannot block its opening" and "the lock for Windows has one owner, and uses only an empty file" in `sqlite-file.test.ts` failed before their fix. Both run on Linux.

The lock's module also ran in Node.js 22 for Windows under Wine 8.0, with `node:sqlite` in place of `better-sqlite3`. It excluded a second process, survived a copy of the lock file and ended with a kill. Of three simultaneous processes, exactly one got it in each of 200 rounds. It has not run on Windows itself.

**Cost.** See K5. `PATH-lock` now stays on Windows too.
