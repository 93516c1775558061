# K604: a block's permanent URL gets 503 for ever after the restore of another store

Status: fixed

**Found** by an independent tester of deletions and revivals.

**Symptom.** Follow `next-block` to a block's URL. Run `restore --store` for another store of the partition, and request the URL again. Expected: the block, a redirect or a final error. Actual: every node answers 503 with `Retry-After`, so a download that resumes by `Range` never ends. 3 of 3 runs. 0.4.0 serves the block.

**Cause** (commit b2886774). The restore changes the generation of all stores in the partition. Since 9189a0c8, `internal/server/httpapi/blocks.go:189` answers an earlier one with `ErrGenerationChanged`, which is a temporary error.

**Script.** `deletions/block-url-stays-unavailable`, which the test has replaced.

**Fix.** A URL with another generation gets an uncached 307 to the current one, if the store still has its cursor.

**Cost.** One more round trip for such a URL.

**Test.** `TestSealedBlocksAreCacheable`
