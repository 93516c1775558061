package inspection

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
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
		if member.Archive != nil && member.Archive.KeepReason != "" {
			report("keeps a deleted store in the archive: %.600s.", member.Archive.KeepReason)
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

func (s *ClusterStatus) buildSurvey(current *placement.Map) *outage.Survey {
	survey := outage.NewSurvey(current)
	for _, member := range s.Nodes {
		if member.Status != nil {
			survey.AddReport(member.NodeID, member.TroubledReplicas)
		}
	}
	return survey
}

func (s *ClusterStatus) explainOutages(current *placement.Map) {
	survey := s.buildSurvey(current)
	s.Losses, _ = survey.FindLosses(nil)
	resumption := survey.PlanResumption()
	s.ResumableGroupCount, s.Refusal = resumption.GroupCount, resumption.Refusal
	var lossProblems []string
	for _, loss := range s.Losses {
		lossProblems = append(lossProblems, loss.String()+".")
	}
	if slices.ContainsFunc(s.Losses, func(loss outage.Loss) bool { return !loss.IsConflict }) {
		lossProblems = append(lossProblems, "They resume when those nodes run on their earlier data directories. "+
			"Only if these are gone for good, or were restored on purpose, give up the events that no other node holds: lineal admin accept-data-loss")
	} else if len(s.Losses) > 0 {
		lossProblems = append(lossProblems, "Acknowledged events may be lost, as after a restore of several disks. Copy the data directories of those nodes, "+
			"then have their replicas rebuilt: lineal admin accept-data-loss")
	}
	s.Problems = slices.Insert(s.Problems, 0, lossProblems...)
	if s.ResumableGroupCount > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("%d groups can resume without the nodes that they wait for, whether those are stopped or cut off. "+
			"If no running node's disk is a restored copy, run: lineal admin assert-disk-current", s.ResumableGroupCount))
	}
	if s.Refusal != nil {
		s.Problems = append(s.Problems, s.Refusal.String())
	}
	blockedCounts := map[uint64]int{}
	for _, member := range s.Nodes {
		for _, replica := range cmp.Or(member.Status, &Status{}).TroubledReplicas {
			for _, nodeID := range replica.BlockingNodes {
				blockedCounts[nodeID]++
			}
			if replica.CanExclude {
				s.ExcludingGroupCount++
			}
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(blockedCounts)) {
		s.Problems = append(s.Problems, fmt.Sprintf("%d groups still count on node %d, so a node that restarted now would wait for it.", blockedCounts[nodeID], nodeID))
	}
}

// maxListedLossCount bounds the stores that the status names in its problem.
const maxListedLossCount = 3

// explainHistories joins the nodes' reports of the partitions that they lead.
func (s *ClusterStatus) explainHistories() {
	for _, member := range s.Nodes {
		if member.Status != nil {
			s.ProvenLosses = append(s.ProvenLosses, member.ProvenLosses...)
			s.CutPartitionCount += member.CutPartitionCount
			s.DeletingStoreIDs, s.RestoringStoreIDs = append(s.DeletingStoreIDs, member.DeletingStoreIDs...), append(s.RestoringStoreIDs, member.RestoringStoreIDs...)
		}
	}
	for _, storeID := range s.DeletingStoreIDs {
		s.Problems = append(s.Problems, fmt.Sprintf("Store %q refuses pushes until its deletion ends. If that was interrupted, repeat: lineal admin delete-store", storeID))
	}
	for _, storeID := range s.RestoringStoreIDs {
		s.Problems = append(s.Problems, fmt.Sprintf("Store %q counts as deleted until its restore ends. If that was interrupted, repeat: lineal restore --store", storeID))
	}
	if len(s.ProvenLosses) == 0 {
		return
	}
	// A deposed leader may still report its partition.
	slices.SortFunc(s.ProvenLosses, func(a, b leader.ProvenLoss) int { return cmp.Compare(a.Partition, b.Partition) })
	s.ProvenLosses = slices.Compact(s.ProvenLosses)
	s.Problems = slices.Insert(s.Problems, 0, DescribeProvenLosses(s.ProvenLosses)+" If newer disks exist, start the nodes on those. "+
		"Otherwise give up the events: lineal admin accept-data-loss")
}

// DescribeProvenLosses returns a sentence about losses, which is not empty.
func DescribeProvenLosses(losses []leader.ProvenLoss) string {
	text := fmt.Sprintf("Acknowledged events are lost, so %d partitions refuse pushes: clients hold signed positions that are not in the log, such as", len(losses))
	for _, loss := range losses[:min(len(losses), maxListedLossCount)] {
		text += fmt.Sprintf(" seq %d of store %q,", loss.Seq, loss.StoreID)
	}
	return text[:len(text)-1] + "."
}

// describeQuotaRefusals returns a sentence for each quota for which one of members has recently refused a push.
func describeQuotaRefusals(members []MemberStatus) (problems []string) {
	for _, member := range members {
		if member.Status != nil {
			for _, message := range member.QuotaRefusals {
				problems = append(problems, fmt.Sprintf("Pushes are refused, because %s. Delete stores, or raise it: lineal admin set-quota", message))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(problems)))
}

func (m MemberStatus) awaitsMap() bool {
	return m.Status != nil && slices.ContainsFunc(m.TroubledReplicas, func(replica replication.GroupStatus) bool { return replica.AwaitsMap })
}

func (m MemberStatus) listProblems(members []MemberStatus) (problems []string) {
	report := func(format string, arguments ...any) {
		problems = append(problems, fmt.Sprintf("Node %d ", m.NodeID)+fmt.Sprintf(format, arguments...))
	}
	if m.Status == nil {
		report("does not answer (%s).", m.Error)
		return problems
	}
	if m.Disk.IsExhausted {
		report("has only %d MiB of free disk space, so its replicas store no new events. Free space on its volume, or enlarge it.", m.Disk.FreeBytes>>20)
	} else if m.Disk.IsFull {
		report("has %d MiB of free disk space, too little for its reserve of %d MiB and the writes in progress, so its partitions refuse pushes. Delete stores, enlarge its volume or add nodes.",
			m.Disk.FreeBytes>>20, m.Disk.ReserveBytes>>20)
	}
	if m.Disk.DamagedCopy != "" {
		report("may lack the space for its repair. Enlarge its volume, or delete %s unless other nodes have lost data since the repair began.", m.Disk.DamagedCopy)
	}
	if m.Disk.Damage != "" {
		report("has a damaged file, and replaces its database once the other nodes hold all its data (%.300q).", m.Disk.Damage)
	}
	if m.Health.Reason != "" {
		report("%s.", m.Health.Reason)
	}
	for _, detour := range m.Health.Detours {
		report("cannot reach node %d directly, and sends through node %d.", detour.To, detour.Via)
	}
	counts, awaited := map[replication.ReplicaState]int{}, map[uint64]bool{}
	damage, partlyReadableCount, stalledCount, laggingIDs := "", 0, 0, []uint64{}
	for _, replica := range m.TroubledReplicas {
		if replica.IsDiverged {
			continue // ClusterStatus.Losses has it.
		}
		counts[replica.State]++
		if replica.IsStalled {
			stalledCount, laggingIDs = stalledCount+1, append(laggingIDs, replica.LaggingNodes...)
		}
		for _, nodeID := range replica.AwaitedNodes {
			awaited[nodeID] = true
		}
		if damage = cmp.Or(damage, replica.Damage); replica.Damage != "" && replica.State == replication.StateLeader {
			partlyReadableCount++
		}
	}
	if slices.Sort(laggingIDs); stalledCount > 0 {
		report("leads %d groups that commit nothing, because its own disk or the nodes %v store no entries. If a disk stays stalled, stop its node.", stalledCount, slices.Compact(laggingIDs))
	}
	if partlyReadableCount > 0 {
		report("has damage in %d partitions that have no other replica (%.300q). Their damaged stores get 503, and the others stay in service. "+
			"Export those, or restore a backup.", partlyReadableCount, damage)
	}
	silentIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(awaited)), func(nodeID uint64) bool {
		return slices.ContainsFunc(members, func(member MemberStatus) bool { return member.NodeID == nodeID && member.Status != nil })
	})
	if count := counts[replication.StateComparing]; m.HasOutdatedMap {
		report("runs on an old copy of its disk, as its peer file shows, and waits for a node with a newer disk. The file may name nodes that this status lacks.")
	} else if m.awaitsMap() {
		report("has restarted, and %d of its replicas wait for the nodes in --join, because its disk may be a copy from before they joined. "+
			"If they have ever joined, start them. A node that has yet to join cannot end this wait.", count)
	} else if count > 0 && len(awaited) == 0 && slices.ContainsFunc(m.TroubledReplicas, isLostVoterOfTwo) {
		report("has lost its data, and %d of its replicas wait because their only other replica could be an older copy too.", count)
	} else if count > 0 && len(awaited) == 0 {
		report("has restarted, and %d of its replicas wait for first contact with their peers.", count)
	} else if count > 0 && len(silentIDs) == 0 {
		report("has restarted, and %d of its replicas wait for the nodes %v, which run but have not confirmed its disk.", count, slices.Sorted(maps.Keys(awaited)))
	} else if count > 0 {
		report("has restarted, and %d of its replicas wait for the nodes %v, because they cannot tell their disk from an older copy of it. Start those nodes.",
			count, silentIDs)
	}
	if count := counts[replication.StateDamaged]; count > 0 {
		report("has %d damaged replicas, which it rebuilds from its peers (%.300q).", count, damage)
	}
	if count := counts[replication.StateMissing]; count > 0 {
		report("has no data yet for %d of its replicas.", count)
	}
	if count := counts[replication.StateCatchingUp]; count > 0 {
		report("has %d replicas that are catching up.", count)
	}
	return problems
}

func isLostVoterOfTwo(replica replication.GroupStatus) bool {
	return replica.HasLostData && replica.CanAssert && len(replica.Voters) == 2
}
