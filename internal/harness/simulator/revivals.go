package simulator

import (
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// revivalSeedPeriod is the distance between the seeds that have a revival phase.
	revivalSeedPeriod    = 7
	revivalPhaseDuration = 8 * time.Second
	// maxBlockReadDelay lets a deletion and a revival pass between the read of a head and that of its blocks.
	maxBlockReadDelay = 2 * time.Second
	// revivalRequestTimeout is when the operator abandons a request, which may still take effect.
	revivalRequestTimeout = time.Second
)

// revivedStore is a store that an operator deletes and revives again and again. Devices do not use it.
type revivedStore struct {
	*store
	world *world
	// eventIDs holds what clients have seen at each sequence number of each generation.
	eventIDs map[revivedPosition]string
	// isIncomplete marks the generations whose revival has begun, and whose end the operator has not requested.
	isIncomplete map[eventlog.StoreGeneration]bool
	eventCount   int
}

type revivedPosition struct {
	generation eventlog.StoreGeneration
	seq        uint64
}

// runRevivalPhase deletes and revives a store while clients read its blocks from any replica, and nodes fail.
func (w *world) runRevivalPhase() {
	const storeID = "revived"
	w.cover("phase: deletions and revivals")
	s := &revivedStore{
		store: &store{id: storeID, partition: w.newestMap.FindPartition(storeID)}, world: w,
		eventIDs: map[revivedPosition]string{}, isIncomplete: map[eventlog.StoreGeneration]bool{},
	}
	// The earlier faults have scheduled steps that they skip only while the run is calm.
	w.runFor(stalenessTimeout + time.Second)
	w.isCalm = false
	s.scheduleReads()
	for endTime := w.now + revivalPhaseDuration; w.now < endTime; w.runFor(w.drawDuration(time.Millisecond, 100*time.Millisecond)) {
		if s.takeStep(); w.drawChance(0.1) {
			w.disturbRevival()
		}
	}
	w.endFaults()
	w.drain()
}

func (w *world) disturbRevival() {
	switch w.drawInt(0, 3) {
	case 0:
		w.stopNode(w.drawMember(), w.dropUnsyncedWrites)
	case 1:
		w.isolateNode(w.drawMember(), w.drawFaultDuration())
	default:
		if w.rollBackDisk() {
			w.cover("revival: old disk")
		}
	}
	w.saveCopies()
}

// call runs the world until request has an answer, or its timeout.
func (s *revivedStore) call(request *peerwire.Request) (response *peerwire.Response, err error) {
	w, isDone := s.world, false
	via := w.drawMember().nodeProcess
	if err = backend.ErrUnavailable; via.isStopped || via.isPaused {
		return nil, err
	}
	via.submit(request, func(answer *peerwire.Response, failure error) { response, err, isDone = answer, failure, true })
	for endTime := w.now + revivalRequestTimeout; !isDone && w.now < endTime; {
		w.runFor(5 * time.Millisecond)
	}
	return response, err
}

// takeStep makes the request that the store's state calls for, since an earlier one may have taken effect without an answer.
func (s *revivedStore) takeStep() {
	w := s.world
	barrier, barrierErr := s.call(peerwire.NewReadBarrierRequest(s.partition))
	_, clientErr := s.call(peerwire.NewReadHeadRequest(s.id))
	request := peerwire.NewReadHeadRequest(s.id)
	request.IsRestore = true
	head, err := s.call(request)
	generation, isRestoring := eventlog.StoreGeneration(head.GetStoreGeneration()), errors.Is(clientErr, backend.ErrStoreDeleted)
	_, isKnown := s.isIncomplete[generation]
	switch {
	case barrierErr == nil && errors.Is(err, backend.ErrStoreDeleted):
		_, _ = s.call(peerwire.NewHistoryRequest(s.id, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_REVIVE_STORE, EpochKey: barrier.GetEpochKey()}))
	case err != nil || clientErr != nil && !isRestoring:
	case isRestoring && (!isKnown || w.drawChance(0.5)):
		s.isIncomplete[generation] = s.isIncomplete[generation] || !isKnown
		s.appendEvent(head, true)
	case isRestoring && w.drawChance(0.3):
		s.deleteDuringReads()
	case isRestoring:
		s.isIncomplete[generation] = false
		if _, err := s.call(peerwire.NewRevivalEndRequest(s.id, &peerwire.RevivalEnd{StoreGeneration: uint64(generation), HeadSeq: head.GetHeadSeq(), HeadHash: head.GetHeadHash()})); err == nil {
			w.cover("revival: ended")
		}
	case w.drawChance(0.25):
		s.deleteDuringReads()
	default:
		s.appendEvent(head, false)
	}
}

func (s *revivedStore) deleteDuringReads() {
	for range 3 {
		s.world.schedule(nil, s.world.drawDuration(0, 2*s.world.scenario.maxPeerDelay), s.startRead)
	}
	_, _ = s.call(peerwire.NewDeleteStoreRequest(s.id))
}

func (s *revivedStore) appendEvent(head *peerwire.Response, isRestore bool) {
	s.eventCount++
	event := eventlog.Event{ClientID: "operator", ID: fmt.Sprint("event-", s.eventCount), Type: typeNote, Data: []byte("1")}
	generation := eventlog.StoreGeneration(head.GetStoreGeneration())
	request := sequencer.AppendRequest{Records: eventlog.AppendRecord(nil, &event), BaseSeq: head.GetHeadSeq(), IsRestore: isRestore, StoreGeneration: generation}
	response, _ := s.call(peerwire.NewAppendRequest(s.id, request))
	if result := response.GetAppendResult(); result != nil && result.Decode().Status == sequencer.AppendCommitted {
		s.observeEvent("the operator", revivedPosition{generation, result.GetFirstSeq()}, event.ID)
	}
}

func (s *revivedStore) observeEvent(observer string, position revivedPosition, eventID string) {
	if earlier, isSeen := s.eventIDs[position]; isSeen && earlier != eventID {
		s.world.fail(checker.P1, s.store, observer, "event %s is at seq %d of generation %v, where a client has seen %s", eventID, position.seq, position.generation, earlier)
	}
	s.eventIDs[position] = eventID
}

func (s *revivedStore) scheduleReads() {
	s.world.schedule(nil, s.world.drawDuration(time.Millisecond, 200*time.Millisecond), func() {
		if !s.world.isCalm {
			s.startRead()
			s.scheduleReads()
		}
	})
}

// startRead takes a head from the leader, and later its blocks from any replica.
func (s *revivedStore) startRead() {
	w := s.world
	via := w.drawMember().nodeProcess
	if via.isStopped || via.isPaused {
		return
	}
	via.submit(peerwire.NewReadHeadRequest(s.id), func(head *peerwire.Response, err error) {
		log := eventlog.LogID{StoreID: s.id, Generation: eventlog.StoreGeneration(head.GetStoreGeneration())}
		if err == nil && s.isIncomplete[log.Generation] {
			w.fail(checker.P5, s.store, via.name, "a read returned head %d before the end of the revival", head.GetHeadSeq())
		} else if err == nil {
			via.schedule(w.drawDuration(0, maxBlockReadDelay), func() { s.readBlocks(w.drawMember(), log) })
		}
	})
}

func (s *revivedStore) readBlocks(source *node, log eventlog.LogID) {
	if source.isStopped || source.isPaused {
		return
	}
	blocks, err := storage.ReadInGeneration(source.db, s.partition, log, func() ([]eventlog.Block, error) {
		return source.db.ReadBlocks(s.partition, s.id, 0, eventlog.TargetBlockSize)
	})
	if errors.Is(err, storage.ErrOtherGeneration) {
		s.world.cover("revival: read of another generation refused")
		return
	}
	if !source.checkRead(s.partition, err) {
		return
	}
	for _, block := range blocks {
		records, err := block.AppendRecords(nil, block.Start.Seq)
		s.world.require(err)
		for _, record := range records {
			s.observeEvent(source.name, revivedPosition{log.Generation, record.Seq}, record.ID)
		}
	}
}
