# K37: any local user could block the opening of a Node.js SQLite file

Status: partly fixed

**Found** by reading.

**Cause.** The lock was an abstract socket, which has no permissions.

**Fix.** That of [K5](k005-sqlite-lock-across-network-namespaces.md): a `flock` on a file with mode 0600.

**Open.** Windows has a named pipe, and Linux without the program `flock` still has the socket. Any local user can take either name first. The open then fails with `locked`; no data is exposed or changed. K5 lists the other locks that were examined. A secret name would not help, because both systems list the names in use to every user.

**Test.** "a process without access to the file cannot block its opening" in `sqlite-file.test.ts` failed before the fix. The same test without the program is an expected failure.

**Cost.** See K5.
