# K355: after one atomic commit, a recovery takes quadratic time

Status: fixed

**Found** by an independent tester of the clients. It is a regression of the fix of [K55](k055-recovery-splits-atomic-commit.md).

| Own events | Measured in the recovered store | After one atomic commit | Without it |
|---|---|---|---|
| 24,000 | A Go pending stream reaches the head | 15 s | 0.9 s |
| 24,000 | A TypeScript pending stream reaches the head | Over 150 s | 3.8 s |
| 200,000 | TypeScript without a stream: `waitUntilSynced` | 28 s | 2.1 s |
| 200,000 | The longest block of its event loop | 17 s | 0.3 s |

The last two rows are from one run each. The default `recoverySize` holds more events than that, and a tab loses its ownership after 4 to 6 s.

**Cause.** After a store's first atomic commit, each commit that follows fewer than 8 pending events skips a counter. That limit keeps a backlog in few ranges. But an online device rarely has 8 pending events, and a recovery makes all its events pending at once. `IdList` then has a range for each. Every stream message packs all ranges into its cursor, and each outcome removes the first range of `unresolved` in linear time.

**Fix.** Both SDKs keep a stream's IDs in segments of a bounded number of ranges. A message searches and packs only the segment that it changes, and the token reuses the encodings of the others. The search of `unresolved` and the removal of its first range are no longer linear. The token's format is unchanged.

**Test.** `TestTokenPacksOnlyTheChangedSegment` fails without the cache, and "a change, a search and a token read no range of an unrelated segment" in `id-list.test.ts` failed without the fix. `repro/sdk/recovery-after-atomic-commit-stalls` holds. Its pending streams took, in one run each on a busy machine:

| Own events | Go | TypeScript |
|---|---|---|
| 24,000, control | 0.8 s | 3.2 s |
| 24,000 | 2.9 s | 6.3 s |
| 100,000 | 23 s | 44 s |

**Cost.** Each segment adds about 70 bytes to a cursor with over 2,048 ranges. As in [K119](k119-filtered-stream-blocks-sync.md), a cursor must name each shown ID, so the total size of a stream's cursors remains quadratic.
