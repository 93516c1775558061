package storage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestReadSealedBlockMatchesLaterSealing(t *testing.T) {
	for seed := range uint64(20) {
		random, db := rand.New(rand.NewPCG(seed, 0)), openDB(t, kv.NewMemory(), Options{BlockSize: 4 << 10})
		var head eventlog.Cursor
		for step := range 30 {
			head = appendEvents(t, db, "store", 1+random.IntN(4<<random.IntN(8)))
			if choice := random.IntN(10); choice == 0 {
				maintainFully(t, db, time.Unix(int64(step), 0))
			} else if choice < 3 {
				require.NoError(t, db.checkpointAll())
			}
		}
		earlyBlocks := map[uint64]eventlog.Block{}
		for afterSeq := uint64(0); afterSeq < head.Seq; afterSeq += 7 {
			block, err := db.ReadSealedBlock(testGroup, "store", afterSeq)
			require.NoError(t, err)
			earlyBlocks[afterSeq] = block
		}
		releaseStores(t, db)
		for afterSeq, actual := range earlyBlocks {
			blocks, err := db.ReadBlocks(testGroup, "store", afterSeq, 0)
			require.NoError(t, err)
			if blocks[0].IsSealed {
				require.Equal(t, blocks[0], actual, "seed=%d, afterSeq=%d", seed, afterSeq)
			} else {
				require.Zero(t, actual, "seed=%d, afterSeq=%d", seed, afterSeq)
			}
		}
	}
}
