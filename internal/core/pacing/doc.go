// Package pacing derives two values from a node's load: the length of the epochs in which live
// work is batched, and the budget of processor time for all other work.
// journal/epochs.md and journal/scheduler.md have the measurements behind its constants.
//
// The package does no I/O and reads no clock. Its controllers are not safe for concurrent use.
//
// # Epochs
//
// At the end of an epoch, a node reads the sockets of its devices, proposes the pushes of all partitions together,
// syncs once, and writes once to each device with new events. An event thus waits once, for half an epoch on
// average. An idle node has no epochs, and epoch.go has the loads at which they grow.
//
// Clocks that differ by more than a few milliseconds cost more rounds for devices that are not connected to their
// store's leader, and nothing else. Offers and replays wait for no epoch, and an HTTP push waits only if a round is
// being collected. Sockets are polled on Linux. Elsewhere each connection has a goroutine, and its pushes wait at
// the leader.
package pacing
