# Platforms

`cmd/lineal` did not compile for Windows: `flock`, `getrusage`, socket options, `umask` and `SIGCONT`.

**Nodes refuse to start on Windows.** Their durability rests on directory syncs, their privacy on file modes and their self-repair on `exec`, and no fault test can run there. The server's packages still compile, because the client commands share their types.

**Locks.** `gofrs/flock` locks a file's first byte through a handle of its own. On Windows that lock is mandatory, and would block an export's own writes. There the lock is on `PATH.lock`. Elsewhere it stays on the file itself, which also excludes the released command and other names of the file.

**Compiling was not enough.** By reading, two calls that compile would fail on Windows: syncing a directory, and deleting an open temporary file.

**The run under Wine.** Wine 8.0 lacks `bcryptprimitives.dll`, which Go's runtime loads, so the run used a DLL that forwards `ProcessPrng` to `advapi32.SystemFunction036`. Against three Linux nodes, `import` (300,000 events), `export` and its resumption, `push` (also 40,000 events from a pipe), `tail`, `backup`, `restore`, `status`, `admin delete-store`, `token` and `version` succeeded, once each.
