# The lock of a SQLite file in Node.js

**Problem.** SQLite's POSIX lock ends when the app closes any descriptor of the file, and Node.js has no call for
another lock. Release 0.3.0 ran the programs `flock` and `perl` on a shared descriptor. Without `perl`, or if it failed,
the store opened unprotected ([K343](k343-sqlite-reader-after-copy.md)), and a reader could enter before `perl` had its
lock ([K402](k402-sqlite-reader-enters-during-open.md)).

## Options

Each driver ran under the same SDK, alternately, 3 times: 16 opens and 300 offline commits of one event, with Node.js 20
on a busy Xeon with 32 cores. The figures are the ranges of the medians, in milliseconds.

| Option | First open | Later open | Close | Commit | Other costs |
|---|---|---|---|---|---|
| `flock` and `perl` (0.3.0) | 47–48 | 10.4–10.8 | 7.2–7.8 | 0.53–0.74 | K343, K402; four processes for each open and close |
| **`flock(2)` and `fcntl(2)` through `koffi`** | 32–43 | 2.0–3.0 | 0.9–1.5 | 0.65–0.73 | A native dependency of 5.5 MB, which adds 3 to 4 MB of memory |
| SQLite in a child process | 154–156 | 133–143 | 9.7–9.9 | 1.24–1.36 | 59 MB for each process |
| `fs-native-extensions` 1.6.0 | | | | | A segmentation fault on Node.js 20.20; no binary for musl |

The child process was a prototype with one message for each statement and without the checks of the files, so one
message for each transaction could narrow its gap in commits, but not in opens. By reasoning, it also needs its script
and `better-sqlite3` outside a bundle, `ELECTRON_RUN_AS_NODE` in Electron, and a wait for the child of a killed parent.
And the LiveStore provider, which has its own SQLite, would still need the program `flock`.

`koffi` uses Node-API, and has prebuilt binaries for glibc, musl and macOS that need no install script. With it, both
SDKs take the same locks: they convert one byte of SQLite's exclusive lock to an open file description lock, while the
other bytes exclude other programs. The call fails if a program has entered before it, in any locking mode, so no
separate check for readers is needed. Any failure fails the open. The kernel ends the locks with the process.

**Deleted:** the two programs with their timeouts and unlock runs, the check for readers, the change of the journal mode
outside exclusive locking mode, and `O_EXLOCK`. The checks for an overwritten file stay, because no lock stops a copy
onto the file.

**Checked.** The script of K402 held in both locking modes (22 and 23 opens). An esbuild bundle ran with an empty
`PATH`. 120 worker threads loaded the addon, half of them terminated, without a crash. Not run: macOS, musl, 32-bit
systems and Electron.

**Cost.** The BSDs have no open file description locks, so both SDKs refuse them.
