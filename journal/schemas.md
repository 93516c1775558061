# Schemas

## Problem
One event with `data: null` stopped every device of its store, and a device could claim a job in another's name.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where events are checked | The leader; the node that has the connection | The latter. It has the token, runs outside the loop, and already turns a forbidden type into a refusal, also in a replacement or an atomic commit. |
| Where schemas are stored | A value of each partition; the placement map | The map, like quotas. It reaches every node and survives restarts. The cost is a limit of 1 MiB, and a short time in which nodes differ, which the command waits for. |
| The validator | `santhosh-tekuri/jsonschema`; `google/jsonschema-go`; `xeipuuv/gojsonschema` | The first has all drafts and structured errors. The others were not tried. Its default loader reads local files, so it is replaced. |
| A violation over HTTP | Store a refusal, as for a forbidden type; store nothing | Nothing, since the interface says 400 and a caller corrects the payload. A retry of a committed event must still be a duplicate, so the node first asks the leader for the IDs' outcomes. |
| A missing bound field | Passes, as in JSON Schema; is refused | Refused. A misspelled pointer would otherwise protect nothing, silently. |
| Several matching prefixes | All; the longest | The longest, so that a tenant can have an exception. |

## Decoding
With floats, the user IDs 9007199254740993 and 9007199254740992 would be equal. With exact numbers, the validator builds a rational for `1e999999`. So the node has its own decoder of 60 lines, which keeps numbers exact and bounds them. It refuses repeated members, because parsers disagree on which counts. A bound field also may have no sibling that differs only in case: Go's `encoding/json` would read `BY` for `by`.

## CPU time
The limit is 10% more CPU time of the nodes for the depot. `bench/depot-schema.json` closes every object, bounds every number, and checks the UUIDs' format. It binds no claim, because the harness's tokens have none. `scripts/bench-schema.sh on|off PORT --conflict-scope keys --sdk-share 0.05 --duration 30s` ran both modes side by side, at 2,000 events/s, on a machine with a load of 60 to 90.

| Version | Cores without; with the schema, in three runs | Cost | `BenchmarkCheckDepotEvent` |
|---|---|---|---|
| The validator alone | 0.712; 0.792, 0.641; 0.732, 0.720; 0.809 | 11%, 14%, 12% | 44 to 51 µs, 171 allocations |
| With the precheck | 0.805; 0.855, 0.913; 0.925, 0.748; 0.784 | 6.2%, 1.3%, 4.8% | 10 to 12 µs, 36 allocations |

The first three runs failed the harness's check: the schema lacked the type of a rewritten event, so about 75 of 60,000 events were refused. The later ones passed.

The validator allocates for each subschema, and formats and parses a rational for each bound and each `integer`. The **precheck** is compiled from its parsed schema, covers the common keywords, and can only accept. Any other event goes to the validator, which thus makes every refusal and its text. A property test compares the two. An event that reaches another keyword, such as `oneOf`, or a recursive reference, costs what it did before, so a schema that consists of those can still exceed the limit. Passing floats to the validator would not help, because it formats them too (by reading).
