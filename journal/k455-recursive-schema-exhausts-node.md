# K455: a recursive schema let one small event exhaust a node

Status: fixed

**Found** by an independent tester. With a tree whose nodes are `oneOf` three kinds, a valid event of 413 bytes took 4.5 s, and an invalid one 875 MB. Each level tripled that. No release had it.

**Cause.** The validator descends into each alternative after its tag has failed, keeps every error, and cannot be cancelled.

| Option | Result |
|---|---|
| Refuse a schema with several recursive branches | It would refuse ordinary trees, and cannot tell that `if` branches exclude each other. |
| Count steps, and refuse the event beyond a limit | Bounds every schema, but refuses honest trees from a depth of about 7. |
| That, and each alternative checks its constant properties first | Chosen. Tagged trees are linear at any depth. |

Both use the `Format` of each compiled subschema, which runs before the descent. It has no context, so the checks of one prefix run one at a time on a node.

**Test.** `TestRecursiveSchemaTakesBoundedSteps` in `internal/server/schemas`.
