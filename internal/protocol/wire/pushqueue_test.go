package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPushQueueForwardsTheLatestVersionsInOrderAndInWholeGroups(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var queue PushQueue
		var latest, forwarded []*Version
		changedEndIndex := 0
		newVersion := func(index uint64) *Version {
			return &Version{Index: index, Record: make([]byte, 1+random.IntN(100)), IsIndependent: true}
		}
		for step := 0; step < 40 || len(queue) > 0; step++ {
			switch action := random.IntN(3); {
			case step < 40 && action == 0:
				push := &Push{Chain: 1, BaseSeq: 7}
				for remainingCount := random.IntN(8); remainingCount > 0; remainingCount-- {
					index := uint64(len(latest))
					if remainingCount > 1 && random.IntN(2) == 0 {
						index |= 1 << 63
					}
					latest = append(latest, newVersion(index))
					push.Versions = append(push.Versions, latest[len(latest)-1])
				}
				queue = append(queue, push)
			case step < 40 && action == 1:
				replay := &Replay{Chain: 1}
				for index, version := range latest {
					if random.IntN(10) == 0 {
						latest[index], changedEndIndex = newVersion(version.GetIndex()), len(latest)
						replay.Versions = append(replay.Versions, latest[index])
					}
				}
				queue.ApplyReplay(replay)
				for _, version := range replay.GetVersions() {
					forwarded[version.GetChainIndex()] = version
				}
			default:
				pushCount := queue.SplitBatch(1 + random.IntN(300))
				for _, push := range queue[:pushCount] {
					require.EqualValues(t, 7, push.GetBaseSeq())
					for offset, version := range push.GetVersions() {
						require.False(t, offset == len(push.GetVersions())-1 && version.HasSuccessor(), "seed %d", seed)
						require.Equal(t, len(forwarded) < changedEndIndex, push.GetIsSpeculative(), "seed %d", seed)
						require.Equal(t, len(forwarded) >= changedEndIndex, version.GetIsIndependent(), "seed %d", seed)
						forwarded = append(forwarded, version)
					}
				}
				queue = queue[pushCount:]
			}
		}
		require.Equal(t, latest, forwarded, "seed %d", seed)
	}
}
