# K168: nginx refused the requests for a store ID such as `../../../x`

Status: fixed

An independent tester of the operator's tools found it.

## Cause
nginx decodes `%2F` before it resolves `..`, and answers 400 if the path leaves the root.

## Fix
The command line and both SDKs pass an ID with more than one `..` in the parameter `store_id`. Nodes of 0.1.0 refuse that parameter.

## Test
`TestNginxCarriesImportsStreamsAndARollingRestart` in `cmd/lineal` now pushes to such a store, and failed without the fix. The TypeScript SDK is tested with such an ID, but without nginx.
