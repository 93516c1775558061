//go:build planted

package simulator

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/harness/checker"
)

const maxPlantedSeedCount = 3000

// A seed counts only if it breaks a promise that the bug should break, and passes without the bug.
func TestPlantedBugsAreCaught(t *testing.T) {
	lossRules := []string{checker.P1, checker.P2, checker.P5}
	for bug, rules := range map[planted.Bug][]string{
		planted.AcknowledgeBeforeSync:        lossRules,
		planted.AcknowledgeOnOneReplica:      lossRules,
		planted.VoteWithWipedDisk:            lossRules,
		planted.VoteWithOldDisk:              lossRules,
		planted.SkipVoterBeforeExclusion:     lossRules,
		planted.TrustLostVoter:               lossRules,
		planted.ForgetPromotion:              lossRules,
		planted.NoDeduplicationAfterFailover: {checker.P3},
		planted.CommitUnderStaleOffer:        {checker.P6},
		planted.KeepReplaysAfterDemotion:     {checker.P6},
		planted.KeepDependencyUnpublished:    {checker.P6},
		planted.TrustLazyOrder:               {checker.P6},
		planted.IgnoreSpeculativeMember:      {checker.P6},
		planted.IgnoreUnqueuedWrite:          {checker.P6},
		planted.AdoptChangedVersion:          {checker.P6},
		planted.IgnoreConflictKey:            {checker.P6},
		planted.IgnoreForgottenKeys:          {checker.P6},
		planted.IgnoreUnindexedLog:           {checker.P6},
		planted.TrustStaleLookup:             {checker.P3},
		planted.SkipEventAtLiveSwitch:        {checker.P2},
		planted.OmitRollback:                 {checker.P4},
		planted.StarveSlowWriter:             {checker.P7},
		planted.ContinueAfterRefusal:         {checker.P6},
		planted.SkipChangedDuplicate:         {checker.P6},
		planted.SkipDroppedDuplicate:         {checker.P6},
		planted.TrustLastWriter:              {checker.P6},
		planted.TrustLogReplay:               {checker.P6},
		planted.IgnoreSkippedOutcomes:        {checker.P4, checker.P6},
		planted.SplitAtomicGroup:             {checker.Atomicity},
		planted.SwitchWithoutBackfill:        {checker.Topics},
		planted.RouteWithoutTopics:           {checker.Topics},
		planted.ApplyPartialExcerpt:          {checker.Topics},
		planted.ReadAnyGeneration:            {checker.P1},
		planted.SkipScopeCheck:               {checker.P6},
		planted.OfferBeforeDependencies:      {checker.P6},
	} {
		t.Run(string(bug), func(t *testing.T) {
			planted.Activate(bug)
			defer planted.Activate("")
			batchSize := 4 * runtime.GOMAXPROCS(0)
			for firstSeed := 0; firstSeed < maxPlantedSeedCount; firstSeed += batchSize {
				for _, result := range RunSeeds(t.Context(), uint64(firstSeed), min(batchSize, maxPlantedSeedCount-firstSeed), batchSize).Failures {
					if index := slices.IndexFunc(result.Violations, func(violation checker.Violation) bool { return slices.Contains(rules, violation.Rule) }); index >= 0 {
						t.Logf("seed %d: %v", result.Seed, result.Violations[index])
						planted.Activate("")
						require.Empty(t, Run(result.Seed, nil).Violations)
						return
					}
				}
			}
			t.Fatalf("none of %d seeds broke one of %v", maxPlantedSeedCount, rules)
		})
	}
}
