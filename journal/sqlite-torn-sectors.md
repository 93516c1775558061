# Torn sectors in a device's SQLite file

## Question

Before its first checkpoint, each SDK writes a recovered write-ahead log over itself (`rewriteWAL`, `tryRewriteWal`), because a failed sync leaves frames in the page cache only. That overwrites sectors that were already synced. Can a power loss then lose a commit, as it did on a node ([K173](k173-truncated-log-of-single-node.md))?

## Answer

Only on a disk on which SQLite's own commits can. The rewrite neither truncates the file nor changes a byte, so a sector is right with its old and with its new content. It is wrong only if a power loss destroys bytes that a write leaves as they were.

SQLite assumes that this does not happen, which it calls powersafe overwrite, and both drivers have that default. It therefore does not pad a commit: with better-sqlite3, three ended 104, 128 and 152 bytes into a sector, which the next one rewrote. On such a disk the rewrite would expose the whole log once after each crash, and SQLite the previous commit at each write. No power loss was tested.

## Options for such disks

They were compared by reading, and none was built.

| Option | Verdict |
|---|---|
| Copy the log, and rename the copy over it | It needs free space, fails on Windows while SQLite has the file open, and corrupts the database of another program that has. It leaves the commits exposed. |
| `psow=0` | It adds a frame of 16 KiB to each commit in Go. It is a URI parameter, and the TypeScript drivers are opened with paths. |
