# K566: one exception stops a TanStack DB collection, which stays `ready`

Status: fixed

**Found** by an independent tester of reports and connectors. After one live query had thrown on one row, the other queries kept that row for ever. Script: `reports/collection-stops-after-subscriber-error`.

**Cause.** TanStack DB's `commit` rethrows a subscriber's exception, which ended the loop that feeds the collection.

**Fix.** The collection gets the status `error`.

**Rejected.** Continuing would be silently wrong for any subscriber that the exception has kept from that batch.

**Test.** `queries.test.ts`.
