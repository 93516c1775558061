// Package rendezvous lets the machines of one run agree through a store of the cluster under test.
//
// Every machine appends independent events and reduces the log to a State. Where several
// propose a value, the first in the log wins, so no machine is a coordinator that must not fail.
// A Store is safe for concurrent use.
//
// # A run on many machines
//
// The machines' clocks must agree.
//
//   - One generator publishes its flags and the placement, by which each gets the stores of few replica sets. A
//     generator with other flags, another division or a used index exits.
//   - Devices connect after the last preload, and the load starts 5 s after the last connection. Nobody waits for a
//     generator that has failed or been silent for a minute, or beyond --preload-timeout. One that is late or
//     started again runs its whole load later.
//   - Each node's supervisor injects a kill of the leader. The reports have the real times of all faults.
//   - A node leaves its CPU time and main metrics in a .tsv file. Logs keep their start and their end, in about 0.4
//     MB.
package rendezvous
