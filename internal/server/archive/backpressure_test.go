package archive

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

// The tests of this file scale all sizes by 1/256, so linkRate stands for 4 MiB/s.
const linkRate = 16 << 10

var scaledLimits = sizeLimits{block: 1 << 10, extent: 4 << 10, pack: 32 << 10, upload: 256 << 10}

// sharedLink is a bucket whose writes of packs share byteRate. While isDown, they hang.
type sharedLink struct {
	fakeBucket
	byteRate atomic.Int64
	isDown   atomic.Bool
	// Every fifth write takes jitter longer.
	jitter, writeCount atomic.Int64
	turn               chan struct{}
	// timeout, if positive, ends a write that has not stored its data by then.
	timeout atomic.Int64
}

func (l *sharedLink) Put(ctx context.Context, key string, data []byte) error {
	if l.writeCount.Add(1)%5 == 0 {
		time.Sleep(time.Duration(l.jitter.Load()))
	}
	startTime := time.Now()
	for chunk := range slices.Chunk(data, 512) {
		if timeout := time.Duration(l.timeout.Load()); timeout > 0 && time.Since(startTime) > timeout {
			return context.DeadlineExceeded
		}
		l.turn <- struct{}{}
		for l.isDown.Load() && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Duration(len(chunk)) * time.Second / time.Duration(l.byteRate.Load()))
		<-l.turn
	}
	return l.fakeBucket.Put(ctx, key, data)
}

// pacedNode leads several partitions. It needs testing/synctest.
type pacedNode struct {
	t              *testing.T
	link           *sharedLink
	db             *storage.DB
	archiver       *Archiver
	random         *rand.ChaCha8
	appliedIndexes []uint64
	stores         []*pacedStore
}

type pacedStore struct {
	id        string
	partition uint64
	// commitTimes has the time of each event.
	commitTimes []time.Time
}

// loadResult is that of pacedNode.offerLoad.
type loadResult struct {
	admittedSize, refusalCount, lightRefusalCount int
	// maxWait is the longest time without an admitted push of a heavy store.
	maxLag, maxWait time.Duration
}

// startPacedNode returns a node whose first store is the light one.
func startPacedNode(t *testing.T, partitionCount, heavyStoreCount int) *pacedNode {
	return startPacedNodeWithMemory(t, partitionCount, heavyStoreCount, 1<<30)
}

func startPacedNodeWithMemory(t *testing.T, partitionCount, heavyStoreCount int, memorySize int64) *pacedNode {
	n := &pacedNode{t: t, random: rand.NewChaCha8([32]byte{}), appliedIndexes: make([]uint64, partitionCount)}
	n.link = &sharedLink{turn: make(chan struct{}, 1), fakeBucket: fakeBucket{
		objectMap: &objectMap{objects: map[string][]byte{}},
		chooseFate: func(string) (requestFate, time.Duration, time.Duration) {
			return fateSuccess, 15 * time.Millisecond, 0
		},
	}}
	n.link.byteRate.Store(linkRate)
	var err error
	n.db, err = storage.Open(kv.NewMemory(), storage.Options{BlockSize: scaledLimits.block})
	require.NoError(t, err)
	terms := map[uint64]uint64{}
	for partition := range uint64(partitionCount) {
		terms[partition] = 1
		n.applyCommand(partition, storage.Command{Values: []storage.Value{storage.NewEpochValue(storage.Epoch{Key: eventlog.EpochKey{1}})}})
	}
	for index := range heavyStoreCount + 1 {
		n.stores = append(n.stores, &pacedStore{id: fmt.Sprint(heavyStoreCount - index), partition: uint64(index % partitionCount)})
	}
	n.archiver = NewArchiver(Config{
		Bucket: n.link, Cluster: backupwire.Source{ClusterID: "first", PartitionCount: partitionCount}, DB: n.db,
		Logger: slog.New(slog.DiscardHandler), limits: scaledLimits, CheckID: acceptID, MemorySize: memorySize,
		ListTerms:         func(context.Context) (map[uint64]uint64, error) { return terms, nil },
		ConfirmLeadership: func(context.Context, uint64, uint64) error { return nil },
	})
	var running sync.WaitGroup
	running.Go(func() { n.archiver.Run(t.Context()) })
	t.Cleanup(running.Wait)
	time.Sleep(time.Minute)
	return n
}

func (n *pacedNode) applyCommand(partition uint64, command storage.Command) {
	n.appliedIndexes[partition]++
	command.Term = 1
	entry := &raftpb.Entry{Index: new(n.appliedIndexes[partition]), Term: new(uint64(1)), Data: storage.EncodeCommand(command)}
	_, err := n.db.Apply([]storage.ApplyRequest{{Group: partition, Entries: []*raftpb.Entry{entry}}})
	require.NoError(n.t, err)
}

// pushEvent commits an event that does not compress, unless the archiver refuses it.
func (n *pacedNode) pushEvent(store *pacedStore, size int) (isAdmitted bool) {
	return n.pushClientEvent(store, "device", size)
}

func (n *pacedNode) pushClientEvent(store *pacedStore, clientID string, size int) (isAdmitted bool) {
	if !n.archiver.ChargePush(store.partition, store.id, clientID, size, true) {
		return false
	}
	head, err := n.db.ReadHead(store.partition, store.id)
	require.NoError(n.t, err)
	event := eventlog.Event{ClientID: "device", ID: fmt.Sprint("e.", head.Seq), Type: "noted", Data: make([]byte, size)}
	_, _ = n.random.Read(event.Data)
	commit := eventlog.Commit{Block: eventlog.NewBlock(head.Cursor, eventlog.AppendRecord(nil, &event), 1)}
	n.applyCommand(store.partition, storage.Command{Commits: []storage.StoreCommit{{StoreID: store.id, Commit: commit}}})
	store.commitTimes = append(store.commitTimes, time.Now())
	return true
}

// measureLag returns the age of the oldest event that a disaster would lose.
func (n *pacedNode) measureLag() (lag time.Duration) {
	for partition := range uint64(len(n.appliedIndexes)) {
		reader, err := OpenReader(n.t.Context(), fakeBucket{objectMap: n.link.objectMap}, partition, readAll)
		require.NoError(n.t, err)
		for _, store := range n.stores {
			if archivedSeq := int(reader.stored.heads[store.id].GetSeq()); store.partition == partition && archivedSeq < len(store.commitTimes) {
				lag = max(lag, time.Since(store.commitTimes[archivedSeq]))
			}
		}
	}
	return lag
}

// offerLoad offers byteRate to the heavy stores, and a small event in each second to the light one. It repeats no push.
func (n *pacedNode) offerLoad(byteRate int, duration time.Duration) (result loadResult) {
	const eventSize, lightEventSize = 1 << 10, 16
	for admissionTime, endTime, checkTime := time.Now(), time.Now().Add(duration), time.Now(); time.Now().Before(endTime); time.Sleep(eventSize * time.Second / time.Duration(byteRate)) {
		if n.pushEvent(n.stores[1+n.random.Uint64()%uint64(len(n.stores)-1)], eventSize) {
			result.admittedSize, admissionTime = result.admittedSize+eventSize, time.Now()
		} else {
			result.refusalCount, result.maxWait = result.refusalCount+1, max(result.maxWait, time.Since(admissionTime))
		}
		if time.Since(checkTime) >= time.Second {
			if checkTime, result.maxLag = time.Now(), max(result.maxLag, n.measureLag()); !n.pushEvent(n.stores[0], lightEventSize) {
				result.lightRefusalCount++
			}
		}
	}
	return result
}

func runWithEachLayout(t *testing.T, run func(*testing.T, *pacedNode)) {
	for _, layout := range []struct{ partitionCount, storeCount int }{{1, 1}, {1, 16}, {8, 3}, {16, 16}} {
		t.Run(fmt.Sprintf("%+v", layout), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { run(t, startPacedNode(t, layout.partitionCount, layout.storeCount)) })
		})
	}
}

func TestStoresCannotOutrunTheBandwidthOfTheBucket(t *testing.T) {
	runWithEachLayout(t, func(t *testing.T, n *pacedNode) {
		const duration = 80 * time.Second
		result := n.offerLoad(6*linkRate, duration)
		assert.Less(t, result.maxLag, 30*time.Second)
		assert.Greater(t, result.admittedSize, linkRate*int(duration.Seconds())*3/4)
		assert.Zero(t, result.lightRefusalCount)
	})
}

func TestUploadsThatKeepUpRefuseNoPush(t *testing.T) {
	runWithEachLayout(t, func(t *testing.T, n *pacedNode) {
		assert.Zero(t, n.offerLoad(linkRate/16, time.Minute).refusalCount)
		assert.Zero(t, n.offerLoad(linkRate/2, time.Minute).refusalCount)
	})
}

func TestDelayedSmallUploadsLimitNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionCount, burstStoreCount, burstEventCount, burstPeriod = 256, 8, 40, 160
		n := startPacedNode(t, partitionCount, partitionCount-1)
		n.link.byteRate.Store(100 * linkRate)
		n.link.jitter.Store(int64(300 * time.Millisecond))
		for step := range 8 * partitionCount {
			time.Sleep(DefaultInterval / partitionCount)
			require.True(t, n.pushEvent(n.stores[step%partitionCount], 1))
			for index := 0; index < burstStoreCount*burstEventCount && step%burstPeriod == 0; index++ {
				require.True(t, n.pushEvent(n.stores[index%burstStoreCount], 1<<10), "step %d", step)
			}
		}
	})
}

func TestOutageOfTheBucketRefusesNoPush(t *testing.T) {
	runWithEachLayout(t, func(t *testing.T, n *pacedNode) {
		for _, isDown := range []bool{false, true, false} {
			n.link.isDown.Store(isDown)
			assert.Zero(t, n.offerLoad(linkRate/3, time.Minute).refusalCount)
		}
	})
}

func TestOutageOfTheBucketRefusesNoPushNearItsBandwidth(t *testing.T) {
	runWithEachLayout(t, func(t *testing.T, n *pacedNode) {
		n.offerLoad(linkRate*3/4, time.Minute)
		n.link.isDown.Store(true)
		assert.Zero(t, n.offerLoad(linkRate*3/4, time.Minute).refusalCount)
	})
}

func TestOutageOfTheBucketDoesNotStopPacedStores(t *testing.T) {
	runWithEachLayout(t, func(t *testing.T, n *pacedNode) {
		require.Positive(t, n.offerLoad(3*linkRate, 30*time.Second).refusalCount)
		n.link.isDown.Store(true)
		assert.Less(t, n.offerLoad(3*linkRate, maxOverdueTimeout).maxWait, fairnessPeriod)
		assert.Zero(t, n.offerLoad(3*linkRate, 5*time.Second).refusalCount)
	})
}

func TestOnlyProgressOfTheBucketLowersTheRateOfPushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startPacedNode(t, 16, 8)
		require.Positive(t, n.offerLoad(3*linkRate, 30*time.Second).refusalCount)
		n.link.isDown.Store(true)
		readRate := func() float64 {
			n.archiver.nodePacer.mutex.Lock()
			defer n.archiver.nodePacer.mutex.Unlock()
			return n.archiver.nodePacer.budget.refillRate
		}
		// The last write ends meanwhile.
		n.offerLoad(3*linkRate, time.Second)
		expectedRate := readRate()
		n.offerLoad(3*linkRate, DefaultInterval)
		assert.GreaterOrEqual(t, readRate(), expectedRate)
	})
}
