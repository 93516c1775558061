# K453: an export did not report a store that a restore had lost entirely

Status: fixed

**Found** by an independent tester. The feed never names such a store, so PostgreSQL silently kept its rows. No release had it.

**Fix.** An export verifies all its cursors at its start and after an outage of the feed, with one request for 10,000 stores.

**Test.** `TestExportNamesAStoreThatTheClusterLacks` in `client`.
