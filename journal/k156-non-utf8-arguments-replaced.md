# K156: the command line replaced the bytes of arguments that were not UTF-8

Status: fixed

An independent tester of the operator's tools found it. Latin-1 payloads were stored with U+FFFD, and two event IDs or store IDs became one.

## Cause
The parser, kong, passes each value through JSON before any validation.

## Fix
Every command refuses such an argument or `LINEAL_` variable before it parses them. The error names the position or the variable, not the value, which may be a secret.

The JSON bodies of `outcomes`, of snapshot publications and of the [admin endpoints](k157-admin-ignores-unknown-fields.md) had the same replacement, and now get 400. By reading, query parameters and both SDKs already refuse such names and payloads.

## Test
`TestArgumentsAndVariablesMustBeUTF8` in `cmd/lineal` failed without the fix. The tester's script holds, with and without its trigger.

## Cost
A file name must be UTF-8 too. Such a name used to lead to another file.
