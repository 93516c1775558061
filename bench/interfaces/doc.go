// Command interfaces times every interface that the harness's devices do not use, on
// a cluster of three real processes, and prints each time beside its roofline. The
// inputs are new in every run, and every answer is checked.
//
// It needs Linux, Node.js and Chromium. --seed repeats the inputs of an earlier run, and --executable takes another
// build. orders at scale 10 needs 10 GB in --directory.
//
//	make bench-interfaces # about 4 minutes
//	make bench-interfaces BENCH_FLAGS="--scale 10 --inputs orders --operations 'export|backup'"
//
// # Inputs at scale 1
//
//	small    1,000 orders: nested JSON of about 250 bytes with non-ASCII text, from 200 unevenly busy devices
//	orders   500,000 orders
//	random   100,000 payloads of 1 KiB of random characters, with random event IDs
//	large    200 payloads of 0.9 to 1 MiB
//	stores   20,000 stores of 20 orders; only restart and backup-restore apply
//
// # Operations and rooflines
//
// A roofline is the slowest of an operation's bounds, which follow from the disk, loopback TCP, zstd and JSON as
// measured at the start. It omits starting a process, so the input small shows fixed costs.
//
//   - The import, which always runs, and backup-restore are bound by writing three compressed copies, and by
//     validating and compressing on all cores.
//   - export, tail and go-reader read the whole log, and are bound by copying it and by decompressing on all cores.
//     http-page and http-stream add two round trips for each request.
//   - go-, node- and chromium-catch-up time a new device until the head is durable, and its next start. They are
//     bound by parsing the JSON on one core and by writing the view.
//   - restart runs from killing all nodes until a read succeeds, and is bound by one election.
//   - http-push and go-, node- and chromium-commit time single events, bound by the syncs and two round trips, and
//     a backlog, bound like an import.
package main
