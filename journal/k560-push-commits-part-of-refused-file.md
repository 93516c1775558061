# K560: `push` commits part of a file that violates the schema

Status: fixed

**Found** by an independent tester who followed the manual. With a bad line 2,500, it committed 2,048 events and named no line. `import` had the same gap. Script: `adoption/push-commits-part-of-refused-file`.

**Cause.** The check of the whole input did not include the schema, which only the nodes had.

**Fix.** Both commands fetch the store's schema from the new `GET schema`, and run the nodes' validator on the input. A violating event that is already committed passes, as on a node. A push that still fails midway says how many events are stored.

**Rejected.** `list-schemas` needs an operator's token. A dry run on the node would upload every file twice.

**Cost.** One request, and one more pass over the input of a store with a schema. The commands need nodes of this release.

**Test.** `TestViolatingLineOfAFileChangesNothing`.
