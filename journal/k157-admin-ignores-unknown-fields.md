# K157: the admin endpoints ignored unknown fields and parameters

Status: fixed

An independent tester of the operator's tools found it. `delete-store` with a guessed option deleted the store.

## Cause
The routes never read the query, and decoded with the defaults of `encoding/json`.

## Fix
Every route under `/v1/admin/` refuses unknown query parameters. One decoder refuses unknown and repeated fields, text after the object, and strings that are not UTF-8, also for the POST endpoints that take no field. Field names are now case-sensitive.

The request types have the same fields as in 0.2.0, so either command line works with either node. The protobuf bodies of backup and restore still accept unknown fields, which an upgrade needs.

## Test
`TestAdminEndpointsRefuseWhatTheyWouldIgnore` in `internal/server/node` failed without the fix. The tester's script holds, with and without its trigger.
