# K179: with a small budget, one slow disk read blocked the log reads of all stores

Status: fixed

**Found** by an independent tester of the memory account. It is a regression of the fix of [K33](k033-large-blocks-exceed-budget.md), and was never released. On a node with 128 MiB, `strace` delayed each disk read by 8 s while four stores were read. A page of another store, which was in memory, took 102 s in one run and got 503 after 60 s in another. Version 0.2.0 answered in 2 ms.

**Cause.** A read waited for 12 MiB of `log_reads`, and kept 768 KiB once it had stalled. With less than about 51 MiB free, an account grants 12 MiB only to an idle use. So one stalled read excluded all others. A larger budget reaches that state under load.

**Fix.** A read reserves 768 KiB of `log_reads`, as in version 0.2.0, and then the rest in `large_block_reads`. No read holds the latter for more than 100 ms.

**Test.** `TestStalledDiskReadsBlockNoOtherStoreInSmallAccount` failed without the fix.

**Rerun.** The script held: the page took 1 ms.

**Cost.** A read holds its 768 KiB while it waits for the rest. With 128 MiB, each read that stalls still delays the others by 100 ms.
