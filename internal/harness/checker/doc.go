// Package checker judges a recorded history against the promises P1 to P7 and the
// workload's conflict rule.
//
// It shares no logic with the server or the client. The reference for a store is
// the longest log that a replica returned after the faults ended; every record is
// compared with it. No check depends on clocks, so histories from any number of
// machines can be merged. The cost is linear in the events and the recorded runs,
// and independent of the number of deliveries.
//
// # Rules
//
// TestRules shows that each rule can fail. Each rule is followed by other tests of its promise.
//
// P1: Each acknowledged event is in the final log of a majority, at the acknowledged position and
// in the acknowledged version. See TestPowerLossOfAllNodesLosesNothing, TestFailedDiskNeverAcknowledges
// and TestWipedReplicaDoesNotElectLaggingOne in package node, and spec/recovery.pml.
//
// P2: Each device's deliveries are consecutive and equal the final log, and each replica's log is a
// prefix of it. Each installed snapshot equals a full replay of that log up to its cursor. See
// TestRandomSchedulesConverge in package delivery, and TestServerRestoredFromBackup in package client.
//
// P3: No pair of client ID and event ID is in the log twice. See TestLostAcknowledgement and
// TestRestoredAndClonedDevice in package client, and TestPushToIsolatedLeaderIsStoredOnce in package node.
//
// P4: After each message, a stream shows a confirmed prefix followed by pending events. A rollback
// names exactly the last pending events shown. See TestPagesFollowRandomCommitsRebasesAndRestarts in
// package client, and TestFilteredStreamResumesFromEveryCursor in package httpapi.
//
// P5: No acknowledged event is missing from the final log. See TestIsolatedLeaderServesNoStaleHead in
// package node, and TestOverloadedLeaderRefusesPushesWithARetryDelay in package relay.
//
// P6: The harness's rebase function records a digest of the events that it saw. A committed version or
// a drop comes from a replay on exactly the earlier events of its scope, in the final order. By the
// workload's conflict rule, a conditional event commits only at its expected revision, and is dropped
// or rewritten only after a real conflict. See TestScripts, TestRandomInterleavingsKeepPromises and
// TestDecisionsSeeEveryFieldAsTheLogHasIt in package sequencer, base.txt and lagging.txt in
// spec/scenarios, and queue.pml, lazy.pml and chain.pml in spec.
//
// P7: Each commit has one outcome, outcomes and log positions follow the commit order, and a dropped
// event is not in the log. See TestOutcomesFollowCommitOrderAcrossRestart in package client, and
// TestPushWithTurnsStarvesNoWriter in package httpapi.
//
// Atomicity: The log has all events of an atomic commit, consecutively, or none, and their outcomes are
// of one kind. A drop needs the proof of P6 for one of them. The simulator also checks that the author
// never shows a part of one. See TestCompetingAtomicCommitsDuringNodeRestarts in package client, and
// spec/scenarios/atomic*.txt.
//
// Topics: Every replica has the topics that the author gave each version. A filtered device receives exactly
// the selected events (T1), its view is the reducer's result on them at each switch, restart and end (T2), and
// no cursor divides those of an atomic commit (T3). The rule for P6 finds a blind write (T4). See
// client/topics_test.go, spec/scenarios/topics*.txt and spec/topics.pml.
package checker
