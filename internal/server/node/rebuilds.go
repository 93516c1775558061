package node

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
)

// describeRebuilds returns a sentence for each node whose replicas the leaders among members are rebuilding.
func describeRebuilds(members []MemberStatus) (problems []string) {
	sums, groupCounts := map[uint64]replication.RebuildStatus{}, map[uint64]int{}
	for _, member := range members {
		if member.Status == nil {
			continue
		}
		for _, replica := range member.TroubledReplicas {
			for _, added := range replica.Rebuilds {
				sum := sums[added.NodeID]
				sums[added.NodeID] = replication.RebuildStatus{
					SnapshotCount: max(sum.SnapshotCount, added.SnapshotCount), SentBytes: sum.SentBytes + added.SentBytes,
					TotalBytes: sum.TotalBytes + added.TotalBytes, MissingEntryCount: sum.MissingEntryCount + added.MissingEntryCount,
				}
				groupCounts[added.NodeID]++
			}
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(sums)) {
		sum := sums[nodeID]
		problem := fmt.Sprintf("Node %d is rebuilding %d replicas: it has been sent %d of %d MiB of events, and then needs %d log entries.",
			nodeID, groupCounts[nodeID], sum.SentBytes>>20, sum.TotalBytes>>20, sum.MissingEntryCount)
		if sum.SnapshotCount > 1 {
			problem += fmt.Sprintf(" One of them is at attempt %d; the node may lack disk space, or more bandwidth than the writes take.", sum.SnapshotCount)
		}
		problems = append(problems, problem)
	}
	return problems
}

func describeArchiveProblems(members []MemberStatus) (problems []string) {
	members = slices.DeleteFunc(slices.Clone(members), func(member MemberStatus) bool { return member.Status == nil })
	hasArchive := slices.ContainsFunc(members, func(member MemberStatus) bool { return member.Archive != nil })
	var first *MemberStatus
	for _, member := range members {
		report := func(format string, arguments ...any) {
			problems = append(problems, fmt.Sprintf("Node %d ", member.NodeID)+fmt.Sprintf(format, arguments...))
		}
		if member.Eviction != nil && member.Eviction.Error != "" {
			report("cannot evict old history, so its disk is filling: %.600s.", member.Eviction.Error)
		}
		switch status := member.Archive; {
		case status == nil && hasArchive:
			report("runs without --archive, so the partitions that it leads are not backed up.")
		case status == nil:
		case status.Error != "":
			report("cannot update the archive for %d partitions, and is %.0f s behind: %.600s.", status.FailingPartitionCount, status.LagSeconds, status.Error)
		case status.IsLagging:
			report("is %.0f s behind with the archive.", status.LagSeconds)
		case status.ID != "" && first == nil:
			first = &member
		case status.ID != "" && status.ID != first.Archive.ID:
			report("writes another archive (%s) than node %d, so neither is complete. All nodes need the same bucket or shared directory.", status.URL, first.NodeID)
		}
	}
	return problems
}
