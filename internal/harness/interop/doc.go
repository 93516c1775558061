// Package interop holds the fault run in which devices of the TypeScript SDK and of
// the Go SDK share a store. One checker judges the history of both.
//
// The TypeScript devices are Node.js processes on SQLite that are killed and
// restarted throughout. For a longer run:
//
//	go test ./internal/harness/interop -load 60s -seed 2
package interop
