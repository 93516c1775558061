package httpapi

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/schemas"
)

const (
	// importWindowCount bounds the blocks of an import in each of its two stages,
	// validation and replication.
	importWindowCount = 8
	// importMemoryTimeout is below the clients' silence timeout of 15 s, so that they get the refusal.
	importMemoryTimeout = 10 * time.Second
	// importAdmissionTimeout is long, because a refusal wastes the upload of the following blocks.
	importAdmissionTimeout = 20 * time.Second
	// A compressed block counts at least as its records divided by plainSizeDivisor, since every replica decodes them.
	plainSizeDivisor = 4
)

// importedBlock is a block on its way through an import.
type importedBlock struct {
	eventlog.Block
	validation chan error
	// waitForAppend is set once the block is submitted.
	waitForAppend func() (sequencer.AppendResult, error)
}

// blockImport validates blocks in parallel and submits them in order, several at
// a time. Each block commits only onto its own start cursor, so whatever fails, the
// store holds a prefix of the request.
type blockImport struct {
	*Server
	eventlog.LogID
	maxBlockSize int
	isRestore    bool
	// followsGeneration is set if the import may itself change the generation.
	followsGeneration bool
	// schema, if it is not nil, applies to the events that the store lacks.
	schema     *schemas.Schema
	mapVersion uint64
	// reservation is nil if the caller has the whole input in reserved memory.
	reservation *memory.Reservation
	// head is the latest confirmed position that the import knows.
	head                   eventlog.Cursor
	validating, submitting []*importedBlock
	// isWindowRejected means that the blocks of submitting have reached the leader before an earlier one.
	isWindowRejected bool
	comparer         eventlog.MetadataComparer
}

func (s *Server) serveImport(ctx context.Context, current *exchange) error {
	log, history, err := s.clusterLog.openLog(ctx, current.storeID)
	if err != nil {
		return err
	}
	pipeline := &blockImport{Server: s, LogID: log, head: history.Head, maxBlockSize: apiwire.MaxImportBlockSize, reservation: &current.requestMemory}
	if pipeline.schema, pipeline.mapVersion, err = s.config.Gateway.FindSchema(current.storeID); err != nil {
		return err
	}
	if err := pipeline.importBlocks(ctx, bufio.NewReader(current.request.Body)); err != nil {
		return err
	}
	WriteJSON(current.response, apiwire.Position{Cursor: pipeline.head, HeadSeq: pipeline.head.Seq})
	return nil
}

func (i *blockImport) importBlocks(ctx context.Context, body *bufio.Reader) error {
	var previousEnd *eventlog.Cursor
	for {
		if err := i.reserveNextBlock(ctx, body); err != nil {
			return err
		}
		block, err := apiwire.ReadBlock(body, i.maxBlockSize)
		if errors.Is(err, io.EOF) {
			return i.drainWindows(ctx, 0)
		}
		if err == nil && previousEnd != nil && block.Start != *previousEnd {
			err = fmt.Errorf("block after seq %d does not continue the block that ends at seq %d: %w", block.Start.Seq, previousEnd.Seq, eventlog.ErrInvalid)
		}
		if err != nil {
			return describeBodyError(err)
		}
		previousEnd = &block.End
		if err := i.importValidators.Acquire(ctx, 1); err != nil {
			return err
		}
		next, headSeq := &importedBlock{Block: block, validation: make(chan error, 1)}, i.head.Seq
		go func() {
			defer i.importValidators.Release(1)
			next.validation <- validateBlock(block, i.schema, headSeq)
		}()
		i.validating = append(i.validating, next)
		if err := i.drainWindows(ctx, importWindowCount); err != nil {
			return err
		}
	}
}

// reserveNextBlock empties the windows if the store's share of memory cannot hold them. The share
// is checked for each block, because it shrinks when other stores need memory.
func (i *blockImport) reserveNextBlock(ctx context.Context, body *bufio.Reader) error {
	if i.reservation == nil {
		return nil
	}
	prefix, err := body.Peek(binary.MaxVarintLen64)
	if err != nil && !errors.Is(err, io.EOF) {
		return describeBodyError(err)
	}
	blockSize, _ := binary.Uvarint(prefix) // ReadBlock refuses a malformed or excessive size.
	// A block is read into one buffer and decoded into another.
	readSize, windowSize := 2*int(min(blockSize, uint64(i.maxBlockSize))), 0
	for _, block := range slices.Concat(i.validating, i.submitting) {
		windowSize += block.GetStoredSize()
	}
	i.reservation.Resize(min(i.reservation.Size(), windowSize))
	if readSize == 0 || !i.reservation.IsContended() && reserveBuffer(i.reservation, readSize+windowSize) == nil {
		return nil
	}
	if err := i.drainWindows(ctx, 0); err != nil {
		return err
	}
	// A refusal would waste the upload. The import holds no memory now, so its wait cannot deadlock.
	ctx, cancel := context.WithTimeoutCause(ctx, importMemoryTimeout, fmt.Errorf("reserve %d bytes for a block of an import: %w", readSize, memory.ErrExhausted))
	defer cancel()
	return i.reservation.WaitForSize(ctx, readSize)
}

// drainWindows advances the oldest blocks until each stage holds at most maxCount.
func (i *blockImport) drainWindows(ctx context.Context, maxCount int) error {
	for len(i.validating) > maxCount || len(i.submitting) > maxCount {
		var err error
		if len(i.validating) > maxCount && len(i.submitting) <= importWindowCount && !i.isWindowRejected {
			err = i.submitBlock(ctx, i.validating[0])
			// Unlike a subslice, Delete clears the reference to a block that is no longer reserved.
			i.validating = slices.Delete(i.validating, 0, 1)
		} else {
			err = i.confirmBlock(ctx, i.submitting[0])
			i.submitting = slices.Delete(i.submitting, 0, 1)
			i.isWindowRejected = i.isWindowRejected && len(i.submitting) > 0
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func validateBlock(block eventlog.Block, schema *schemas.Schema, headSeq uint64) error {
	block, err := block.Decompress()
	if err != nil {
		return fmt.Errorf("%w: %w", err, eventlog.ErrInvalid)
	}
	if size := block.GetSize(); size > eventlog.MaxPlainSize {
		return fmt.Errorf("block after seq %d has %d bytes of records and topics, maximum %d: %w", block.Start.Seq, size, eventlog.MaxPlainSize, eventlog.ErrTooLarge)
	}
	reader, topics, seq := eventlog.NewReader(block.Data), block.Metadata.ReadTopics(), block.Start.Seq
	for ; reader.Next(); seq++ {
		reader.Record.Topics = topics.Next()
		if err := reader.Record.Validate(); err != nil {
			return fmt.Errorf("seq %d: %w", seq+1, err)
		}
		if schema != nil && seq >= headSeq {
			if err := schema.CheckImportedEvent(&reader.Record.Event); err != nil {
				return newViolationError(reader.Record.ID, err)
			}
		}
	}
	if reader.Err() != nil || seq != block.End.Seq {
		return fmt.Errorf("block has well-formed records up to seq %d, expected %d: %w", seq, block.End.Seq, eventlog.ErrInvalid)
	}
	return nil
}

// getRequiredGeneration returns the sequencer.AppendRequest.StoreGeneration of the import's writes.
func (i *blockImport) getRequiredGeneration() eventlog.StoreGeneration {
	if i.followsGeneration {
		return 0
	}
	return i.Generation
}

func (i *blockImport) verifyCursor(ctx context.Context, cursor eventlog.Cursor) error {
	err := i.clusterLog.Verify(ctx, i.LogID, cursor, i.head)
	if !i.followsGeneration || !errors.Is(err, backend.ErrGenerationChanged) {
		return err
	}
	log, history, err := i.clusterLog.openLog(ctx, i.StoreID)
	if err != nil {
		return err
	}
	i.LogID = log
	return i.clusterLog.Verify(ctx, log, cursor, history.Head)
}

func (i *blockImport) submitBlock(ctx context.Context, block *importedBlock) error {
	if err := <-block.validation; err != nil {
		return err
	}
	if block.End.Seq <= i.head.Seq {
		// An earlier attempt has committed it, unless the store has other events.
		return i.verifyStoredEvents(ctx, block.Block, block.End)
	}
	if block.Start.Seq <= i.head.Seq && block.Start != i.head {
		rest, err := block.SliceAfter(i.head.Seq)
		if err != nil {
			return err
		}
		if err := i.verifyStoredEvents(ctx, block.Block, rest.Start); err != nil {
			return err
		}
		block.Block = rest.Compress()
	}
	if len(i.submitting) == 0 {
		// A wait for each block of the window would hide the refusal of its first from the client for too long.
		i.config.Gateway.WaitForStorage(ctx, block.GetStoredSize())
	}
	if err := i.startBlockAppend(ctx, block); err != nil {
		return err
	}
	i.submitting = append(i.submitting, block)
	return nil
}

func (i *blockImport) startBlockAppend(ctx context.Context, block *importedBlock) error {
	work := i.config.Gateway.DescribePush("", i.StoreID, "", block.EventCount(), max(block.GetStoredSize(), block.PlainSize/plainSizeDivisor))
	grant, err := i.admitAppend(ctx, work, importAdmissionTimeout)
	if err != nil {
		return fmt.Errorf("import events %d to %d into store %q: %w", block.Start.Seq+1, block.End.Seq, i.StoreID, err)
	}
	appendContext, cancel := context.WithCancel(ctx)
	wait := i.startAppend(appendContext, i.StoreID, sequencer.AppendRequest{Import: &block.Block, IsRestore: i.isRestore, MapVersion: i.mapVersion, StoreGeneration: i.getRequiredGeneration()}, grant)
	block.waitForAppend = func() (sequencer.AppendResult, error) {
		// The timeout starts late, because a slow upload delays this call.
		defer cancel()
		defer time.AfterFunc(backend.ExtendTimeout(i.config.BackendTimeout, block.GetStoredSize()), cancel).Stop()
		return wait()
	}
	return nil
}

func (i *blockImport) confirmBlock(ctx context.Context, block *importedBlock) error {
	result, err := block.waitForAppend()
	if err == nil && result.Status == sequencer.AppendBaseUnknown && block.Start == i.head {
		// The previous block was repeated, because the store has outrun the archive.
		if i.isWindowRejected, err = true, i.startBlockAppend(ctx, block); err != nil {
			return err
		}
		result, err = block.waitForAppend()
	}
	if err != nil {
		return fmt.Errorf("import events %d to %d into store %q: %w", block.Start.Seq+1, block.End.Seq, i.StoreID, err)
	}
	// A concurrent or delayed attempt may have committed the same events.
	isRejected := result.Status == sequencer.AppendDuplicate || result.Status == sequencer.AppendServerAhead
	if isRejected && result.HeadSeq >= block.End.Seq {
		err = i.verifyStoredEvents(ctx, block.Block, block.End)
		if err != nil && !errors.Is(err, eventlog.ErrHistoryMismatch) {
			return err
		}
		if err == nil {
			result.Status = sequencer.AppendCommitted
		}
	}
	switch result.Status {
	case sequencer.AppendCommitted:
		i.head = block.End
		return nil
	case sequencer.AppendDuplicate:
		return i.describeDuplicate(block.Block, result.Duplicates[0])
	}
	return i.describeRejection(ctx, i.StoreID, block.Start.Seq, result)
}

func (i *blockImport) describeDuplicate(block eventlog.Block, duplicate sequencer.Duplicate) error {
	records, err := block.AppendRecords(nil, block.Start.Seq)
	if err != nil {
		return err
	}
	record := &records[duplicate.Index]
	conflict := &apiwire.Error{Status: http.StatusConflict, Code: wire.CodeEventIDConflict, ID: record.ID, Seq: duplicate.Outcome.Seq}
	outcome := fmt.Sprintf("is already committed at seq %d", duplicate.Outcome.Seq)
	if duplicate.Outcome.IsDropped() {
		conflict.Code, outcome = wire.CodeEventDropped, "was dropped or refused"
	}
	conflict.Message = fmt.Sprintf("event %q of client %q, to be imported as seq %d, %s", record.ID, record.ClientID, record.Seq, outcome)
	return conflict
}
