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
