# Device storage under faults

This is the state of release 0.2.0. [K3](k003-full-quota-discards-uncounted-events.md), [K4](k004-owner-without-stored-term.md),
[K5](k005-sqlite-lock-across-network-namespaces.md), [K6](k006-overwrite-during-transaction.md) and
[K24](k024-commits-refused-after-upload.md) record later changes.

Browsers: Chromium 156, Firefox 153 ESR and WebKitGTK 2.50, on a busy shared machine.

## Driving three browsers

Playwright 1.66 can drive an ordinary Firefox, but sends `emulation.setMediaFeaturesOverride`, which the ESR lacks.
Puppeteer's current release needs Node.js 22, and neither drives Debian's WebKit. The tests need only "open a tab, run a
function", so they speak WebDriver directly, and send scripts through a WebSocket.

A synchronous request blocks a tab in Chromium and WebKit. In Firefox no other tab took over, so that test uses a busy
loop that a worker ends, in a process of its own.

## Atomicity in Firefox

After `commit()`, Firefox aborts only if the last request fails. With the fourth of 8 rows failing, it stored 7. The
fence is such a failing request too.

| Option | Consequence |
|---|---|
| Make the fence the last request | A quota error in an earlier row still commits the rest. |
| One row for each batch | A new layout, rows of up to 256 MiB, and no deletion by log. |
| Never call `commit()` | Every transaction waits for its tab, so a frozen Chromium tab blocks the others. |
| Call it for at most one write, or if a probe shows that the browser aborts | Chosen. An ordinary commit is one write. Only in Firefox does a checkpoint wait for its tab. |

## A stopped tab in Chromium

The owner committed in a loop, was stopped, and a second tab committed.

| How it was stopped | The second tab was blocked |
|---|---|
| Lifecycle state `frozen`, under Playwright | Not valid: the page kept running |
| Lifecycle state `frozen`, without Playwright | 0 of 36 |
| `Debugger.pause` | 6 of 24. The 3 stacks that were read were all between `transaction()` and `commit()`. |
| A breakpoint before `commit()` | 59.7 s, until Chromium aborted the transaction. The first tab's store then stopped with a `TimeoutError`. |

Now the aborted transaction is repeated, rows are copied before the transaction starts, and the read of the last term,
which lacked `commit()`, has it. **The wait itself remains.** No API ends another tab's transaction. A commit could go
to a second database meanwhile, but it would need a provisional position in the pending log and an exactly-once merge,
and could not be checkpointed either. That was not built: it risks duplicates to shorten a bounded wait that the
browser's own freezing does not cause.

## A full quota

An open failed because it stores a term, and an upload frees nothing until a checkpoint, which needs space first. A
reserved row would not help released storages, nor a checkpoint larger than it. So the owner runs without a stored term,
sums its checkpoints in memory, and deletes pending rows in a transaction that adds nothing.

- Without a stored term the former owner is not fenced. When the term fits, its transaction reads the last key of the
  view log, and the tab reloads if that has changed.
- Rows are deleted early only when all have an outcome. Otherwise a crash would replay an event without those before it.
- The events kept for a recovery are as large as the pending events were, so under a small quota the upload freed
  nothing. They are halved until the checkpoint fits. If none is left, their stored rows are deleted early too. A
  crash before the next checkpoint then leaves those events out of `unrecoverableCount`.
- In Firefox, the first write transaction after a quota abort ignores the quota and rejects additions.
- Chromium sometimes reported `InvalidStateError: Backend aborted error` in place of the quota error. The first guess was
  that the SDK chose the wrong one of several errors. But a remaining request's error arrives before the abort and
  replaces its cause, unless its default action is prevented.

Reads have pages of 128 rows, and a view row ends after 512 Ki characters, because Firefox limits the size of a result.
Without pages, 256 MiB of events of 4 or 50 KB did not open, while events of 64 KiB or 1 MB did.

Under a quota of 8 MiB, filling, uploading and committing again usually took 3 to 11 s. Once Chromium took 27 s, and
once more than 20 s. The cause was not traced. In one of 18 later runs, Firefox with two tabs had uploaded everything and
still refused commits 60 s later. Six repetitions passed, so it is unknown whether the browser or the SDK held the space. The
quota tests therefore repeat up to twice after a quota error, which hides this fault but no wrong result.

## One owner of a SQLite file

A POSIX lock ends when its process closes any descriptor of the file, so a second SQLite file as the lock would not
survive a copy of the directory either.

| Option | Result |
|---|---|
| The Go driver's OFD locks | Linux only, and a switch for the whole process |
| `flock` on a separate file | Chosen for Go |
| `fs-native-extensions` 1.6.0 | A segmentation fault on Node.js 20, and no binary for Alpine |
| An abstract socket, a named pipe or `O_EXLOCK` | Chosen for Node.js. The socket does not cross network namespaces. |

Each transaction compares the files' inodes before and after it, and their size and modification time before it. An
overwrite in place during a transaction goes unnoticed. SQLite skips its last checkpoint if the file has moved, which
would apply the old WAL to a restored file, so `close` checkpoints explicitly.
