package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage"
)

const settleDuration = 200 * time.Millisecond

func TestFaultyNetworkCausesNoGapAndNoRepeatedAppend(t *testing.T) {
	resetCount, failureCount := 0, 0
	for seed := range uint64(40) {
		n := newNetwork(t, seed)
		n.lossRate, n.copyRate, n.delayRate = n.random.Float64()/20, n.random.Float64()/2, n.random.Float64()/20
		follower := n.subscribe(testStoreID)
		var appends, reads []*answer
		var readFloors []uint64
		for index := range 200 {
			// An ID without a counter always needs a lookup, so the appends commit in the order of their arrival.
			appends = append(appends, n.submitAppend(testStoreID, fmt.Sprint(index, "-event")))
			reads, readFloors = append(reads, n.submit(peerwire.NewReadHeadRequest(testStoreID))), append(readFloors, n.readHead().Seq)
			if n.random.IntN(40) == 0 {
				n.elect(1 + n.random.Uint64N(2))
			}
			n.run(stepDuration * time.Duration(n.random.IntN(5)))
		}
		n.lossRate, n.copyRate, n.delayRate = 0, 0, 0
		n.run(5 * time.Second)

		require.Equal(t, n.readHead(), follower.queue.Head, "seed %d", seed)
		require.NoError(t, follower.statuses[len(follower.statuses)-1], "seed %d", seed)
		var lastSeq uint64
		for index, result := range appends {
			require.True(t, result.isDone && reads[index].isDone, "seed %d, request %d", seed, index)
			require.Len(t, result.receipts, 1, "seed %d, append %d", seed, index)
			if reads[index].err == nil {
				require.GreaterOrEqual(t, reads[index].response.Head().Seq, readFloors[index])
			}
			if result.err != nil {
				require.ErrorIs(t, result.err, backend.ErrUnavailable)
				failureCount++
			} else if decoded := result.response.GetAppendResult().Decode(); decoded.Status != sequencer.AppendUnavailable {
				require.Equal(t, sequencer.AppendCommitted, decoded.Status, "seed %d, append %d", seed, index)
				require.Greater(t, decoded.FirstSeq, lastSeq, "seed %d, append %d", seed, index)
				lastSeq = decoded.FirstSeq
			}
		}
		resetCount += follower.resetCount - 1
	}
	require.Greater(t, min(resetCount, failureCount), 40, "the faults must have an effect")
}

func TestLossOfTheLastUpdateIsDetected(t *testing.T) {
	n := newNetwork(t, 1)
	follower := n.subscribe(testStoreID)
	n.run(settleDuration)
	n.isLogStalled = true
	n.submitAppend(testStoreID, "event")
	n.run(settleDuration)
	n.isLogStalled, n.lossRate = false, 1
	n.run(stepDuration)
	n.lossRate = 0
	require.Zero(t, follower.queue.Head.Seq)
	n.run(2 * time.Second)
	require.EqualValues(t, 1, follower.queue.Head.Seq)
}

func TestStatusFollowsContactWithAMajority(t *testing.T) {
	n := newNetwork(t, 1)
	follower := n.subscribe(testStoreID)
	n.run(settleDuration)
	n.elect(2)
	n.run(2 * time.Second)
	require.Equal(t, []error{nil}, follower.statuses, "a quick failover is not reported")

	for _, setFault := range []func(isActive bool){
		func(isActive bool) { n.leaders[2].SetServing(testPartition, !isActive) },
		func(isActive bool) { n.lossRate = map[bool]float64{true: 1}[isActive] },
	} {
		follower.statuses = nil
		setFault(true)
		read := n.submit(peerwire.NewReadHeadRequest(testStoreID))
		n.run(4 * time.Second)
		require.ErrorIs(t, read.err, backend.ErrUnavailable)
		setFault(false)
		n.run(time.Second)
		require.Equal(t, []error{backend.ErrUnavailable, nil}, follower.statuses)
	}
}

func TestLeaderChangeFailsOnlyTheAppendsWithAnUnknownOutcome(t *testing.T) {
	for _, isEntryLost := range []bool{false, true} {
		n := newNetwork(t, 1)
		n.isLogStalled = true
		proposed := n.submitAppend(testStoreID, "proposed")
		n.run(settleDuration)
		n.leaders[1].CloseTerm(n.now, testPartition)
		ignored := n.submitAppend(testStoreID, "ignored")
		n.run(settleDuration)
		n.isLogStalled = isEntryLost
		n.applyEntries()
		n.elect(2)
		n.isLogStalled = false
		late := n.submitAppend(testStoreID, "late")
		n.run(3 * time.Second)

		expectedSeq := uint64(1)
		if isEntryLost {
			require.ErrorIs(t, proposed.err, backend.ErrUnavailable)
		} else {
			require.Equal(t, expectedSeq, proposed.response.GetAppendResult().GetFirstSeq())
			expectedSeq++
		}
		require.Equal(t, expectedSeq, ignored.response.GetAppendResult().GetFirstSeq())
		require.Equal(t, expectedSeq+1, late.response.GetAppendResult().GetFirstSeq())
	}
}

func TestTermThatDirectlyFollowsAHandoverFailsNoAppend(t *testing.T) {
	n := newNetwork(t, 1)
	n.isLogStalled = true
	proposed := n.submitAppend(testStoreID, "proposed")
	n.run(settleDuration)
	n.leaders[1].CloseTerm(n.now, testPartition)
	n.isLogStalled = false
	n.applyEntries()
	n.elect(1)
	n.run(settleDuration)
	require.NoError(t, proposed.err)
	require.EqualValues(t, 1, proposed.response.GetAppendResult().GetFirstSeq())
}

func TestOwnPauseExpiresNoTimeout(t *testing.T) {
	for _, isHandover := range []bool{false, true} {
		n := newNetwork(t, 1)
		follower := n.subscribe(testStoreID)
		n.run(settleDuration)
		n.isLogStalled = true
		proposed := n.submitAppend(testStoreID, "proposed")
		n.run(4 * stepDuration)
		if isHandover {
			n.leaders[1].CloseTerm(n.now, testPartition)
		}
		n.now = n.now.Add(time.Minute)
		n.run(4 * stepDuration)
		n.isLogStalled = false
		n.run(settleDuration)
		require.NoError(t, proposed.err, "isHandover=%v", isHandover)
		require.EqualValues(t, 1, proposed.response.GetAppendResult().GetFirstSeq())
		require.Equal(t, []error{nil}, follower.statuses)
	}
}

func TestEntryThatIsAppliedAgainConfirmsNothing(t *testing.T) {
	n := newNetwork(t, 1)
	applied := n.submitAppend(testStoreID, "applied")
	n.run(settleDuration)
	require.NotNil(t, applied.response)
	n.isLogStalled = true
	unreplicated := n.submitAppend(testStoreID, "unreplicated")
	n.run(settleDuration)

	entry := storage.EntryID{Index: n.lastIndex, Term: n.leaders[1].GetTerm(testPartition)}
	n.leaders[1].CloseTerm(n.now, testPartition)
	n.leaders[1].Apply(n.now, storage.ApplyResult{Group: testPartition, Entry: entry, StoreID: testStoreID, Status: storage.StatusCommitted, Head: n.readHead()})
	n.run(settleDuration)
	require.Nil(t, unreplicated.response)
}

func TestCommitsOfOneFlushShareAnEntry(t *testing.T) {
	n := newNetwork(t, 1)
	n.run(settleDuration)
	n.entryCount = 0 // The first entry has the partition's key.
	var results []*answer
	for index := range 20 {
		results = append(results, n.submitAppend(fmt.Sprint("store-", index), "event"))
	}
	n.run(settleDuration)
	for _, result := range results {
		require.EqualValues(t, 1, result.response.GetAppendResult().GetFirstSeq())
	}
	require.Equal(t, 1, n.entryCount)
}

func TestIdleStoresCostNothing(t *testing.T) {
	const storeCount = 1000
	n := newNetwork(t, 1)
	for index := range storeCount {
		n.subscribe(fmt.Sprint("store-", index))
		n.submitAppend(fmt.Sprint("store-", index), "event")
		n.run(stepDuration)
	}
	n.run(2 * time.Minute)
	require.Equal(t, leader.Stats{PartitionCount: 1, StoreCount: storeCount}, n.leaders[1].Stats())
	n.batchCount = 0
	n.run(10 * time.Second)
	require.LessOrEqual(t, n.batchCount, 10, "one keep-alive a second")

	for index := range storeCount {
		n.relay.Unsubscribe(fmt.Sprint("store-", index))
	}
	n.run(2 * time.Minute)
	require.Equal(t, leader.Stats{PartitionCount: 1}, n.leaders[1].Stats())
	require.Zero(t, n.relay.Deadline())
	require.Zero(t, n.leaders[1].Deadline())
}

func newPush(chain uint64, eventID string, dataSize int) *wire.ClientMessage {
	return &wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: &wire.Push{Chain: chain, Versions: []*wire.Version{{Record: encodeEvent(eventID, dataSize)}}}}}
}

func TestOverloadedLeaderRefusesPushesWithARetryDelay(t *testing.T) {
	n := newNetwork(t, 1)
	follower := n.subscribe(testStoreID)
	n.run(settleDuration)
	n.isLogStalled = true
	n.relay.Send(testStoreID, backend.Connection{ID: 1, ClientID: "device"}, newPush(1, "large", 8<<10), nil)
	n.run(settleDuration)
	n.relay.Send(testStoreID, backend.Connection{ID: 2, ClientID: "device"}, newPush(7, "refused", 1), nil)
	refused := n.submitAppend(testStoreID, "refused")
	n.run(settleDuration)
	n.isLogStalled = false
	n.run(settleDuration)

	require.Equal(t, sequencer.AppendUnavailable, refused.response.GetAppendResult().Decode().Status)
	require.Len(t, follower.messages, 1)
	restart := follower.messages[0].GetRestart()
	require.Equal(t, wire.CodeOverloaded, restart.GetCode())
	require.EqualValues(t, 7, restart.GetChain())
	require.Positive(t, restart.GetRetryAfterMs())
	require.EqualValues(t, 1, follower.queue.Head.Seq)
}

func TestReceiptWaitsForTheLogButNotForTheRebaseQueue(t *testing.T) {
	n := newNetwork(t, 1)
	n.subscribe(testStoreID)
	n.subscribe("other")
	n.run(settleDuration)
	var receipts []sequencer.Receipt
	send := func(storeID string, connectionID uint64, push *wire.ClientMessage) {
		n.relay.Send(storeID, backend.Connection{ID: connectionID, ClientID: "device"}, push, func(receipt sequencer.Receipt) { receipts = append(receipts, receipt) })
		n.run(settleDuration)
	}
	n.isLogStalled = true
	send(testStoreID, 1, newPush(1, "first", 1))
	require.Empty(t, receipts)
	n.isLogStalled = false
	n.run(settleDuration)
	require.Equal(t, []sequencer.Receipt{sequencer.ReceiptCommitted}, receipts)

	conflicting := newPush(1, "", 1)
	conflicting.GetPush().Versions[0].Record = eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "device", ID: "conflicting", Type: "noted", Data: []byte("1")})
	send(testStoreID, 2, conflicting)
	require.Equal(t, []sequencer.Receipt{sequencer.ReceiptSequenced}, receipts[1:])
	require.EqualValues(t, 1, n.readHead().Seq)

	n.isLogStalled = true
	send("other", 3, newPush(1, "lost", 1))
	n.relay.ReportUnreachable(n.now, 1)
	send("other", 3, newPush(2, "discarded", 1))
	require.Equal(t, []sequencer.Receipt{sequencer.ReceiptLost, sequencer.ReceiptLost}, receipts[2:])
}

func TestMessagesAfterALossAreDiscardedUntilTheReset(t *testing.T) {
	n := newNetwork(t, 1)
	follower := n.subscribe(testStoreID)
	n.run(settleDuration)
	n.relay.Resubscribe(testStoreID)
	n.relay.Send(testStoreID, backend.Connection{ID: 1, ClientID: "device"}, newPush(1, "event", 1), nil)
	n.run(settleDuration)
	require.Equal(t, 2, follower.resetCount)
	require.Zero(t, n.readHead().Seq)
}

func TestDeletionEndsSubscriptionsAndRefusesRequests(t *testing.T) {
	n := newNetwork(t, 1)
	follower := n.subscribe(testStoreID)
	n.submitAppend(testStoreID, "before")
	n.run(settleDuration)
	deletion, concurrent := n.submit(peerwire.NewDeleteStoreRequest(testStoreID)), n.submitAppend(testStoreID, "concurrent")
	n.run(settleDuration)
	require.True(t, deletion.isDone)
	require.NoError(t, deletion.err)
	require.ErrorIs(t, concurrent.err, backend.ErrStoreDeleted)
	require.Equal(t, []error{nil, backend.ErrStoreDeleted}, follower.statuses)

	n.elect(2)
	follower = n.subscribe(testStoreID)
	later, read := n.submitAppend(testStoreID, "later"), n.submit(peerwire.NewReadHeadRequest(testStoreID))
	n.run(settleDuration)
	require.ErrorIs(t, later.err, backend.ErrStoreDeleted)
	require.ErrorIs(t, read.err, backend.ErrStoreDeleted)
	require.Equal(t, []error{backend.ErrStoreDeleted}, follower.statuses)
	require.Zero(t, n.leaders[2].Stats().StoreCount)
}

func TestRouteRecoversBetweenRequestsThatFail(t *testing.T) {
	n := newNetwork(t, 1)
	retryFor := func(duration time.Duration) (last *answer) {
		for end := n.now.Add(duration); n.now.Before(end); n.run(10 * stepDuration) {
			for last = n.submit(peerwire.NewReadHeadRequest(testStoreID)); !last.isDone; {
				n.run(stepDuration)
			}
		}
		return last
	}
	require.NoError(t, retryFor(time.Second).err)
	n.lossRate = 1
	require.ErrorIs(t, retryFor(10*time.Second).err, backend.ErrUnavailable)
	n.lossRate = 0
	require.NoError(t, retryFor(time.Second).err)
}

func TestOnlyLinksWithRecentInputReportTheEndsOfEpochs(t *testing.T) {
	const epochLength = 4 * stepDuration
	n := newNetwork(t, 1)
	n.subscribe(testStoreID)
	n.run(settleDuration)
	runEpochs := func() {
		for range 10 {
			n.relay.EndEpoch(epochLength)
			n.run(epochLength)
		}
	}
	runEpochs()
	require.Zero(t, n.epochEndCount)
	push := &wire.Push{Chain: 1, Versions: []*wire.Version{{Record: encodeEvent("p.1", 1)}}}
	n.relay.Send(testStoreID, backend.Connection{ID: 1, ClientID: "device", EpochLength: epochLength}, &wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}}, nil)
	runEpochs()
	require.Equal(t, 3, n.epochEndCount)
	require.EqualValues(t, 1, n.readHead().Seq)
}
