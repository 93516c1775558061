package apiclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// importBatchSize is the size of the records in one request. An Importer holds three
// batches: one each that it fills, compresses and sends.
const importBatchSize = 16 << 20

// Importer appends events in bulk, with their original client IDs. The node compares
// the events that the store already has, so repeating an interrupted import resumes it.
// It is not safe for concurrent use.
type Importer struct {
	client  *Client
	storeID string
	// existingHead is the store's head when the import began.
	existingHead eventlog.Cursor
	// cursor is the position before records, which holds recordCount events.
	cursor      eventlog.Cursor
	records     []byte
	recordCount int
	metadata    eventlog.MetadataBuilder
	topicSize   int
	// hasMetadata is false while all events are from AddRecords, so that one hash compares them with the store's.
	hasMetadata bool
	batch       []eventlog.Block
	batchSize   int

	batches chan []eventlog.Block
	stages  *errgroup.Group
	// stageContext ends when a stage fails.
	stageContext context.Context
	confirmedSeq atomic.Uint64
	err          error
}

// NewImporter starts an import whose first event follows event afterSeq. The caller
// must call Close.
func (c *Client) NewImporter(ctx context.Context, storeID string, afterSeq uint64) (*Importer, error) {
	head, err := c.ReadHead(ctx, storeID)
	if err != nil {
		return nil, err
	}
	importer := &Importer{client: c, storeID: storeID, existingHead: head, cursor: head, batches: make(chan []eventlog.Block)}
	if afterSeq != head.Seq {
		page, err := c.ReadPage(ctx, storeID, apiwire.Query{AfterSeq: &afterSeq, UntilSeq: &afterSeq, TrustsSeq: true})
		if err != nil {
			return nil, err
		}
		importer.cursor = page.Cursor
	}
	importer.confirmedSeq.Store(afterSeq)
	importer.stages, importer.stageContext = errgroup.WithContext(ctx)
	requests := make(chan importRequest)
	importer.stages.Go(func() error { return importer.compressBatches(requests) })
	importer.stages.Go(func() error { return importer.sendRequests(requests) })
	return importer, nil
}

// ImportTime stands for the time of the import, because a node lowers any later commit time to that.
const ImportTime = eventlog.MaxCommitTimeMs

// Add queues event, which the node validates.
func (i *Importer) Add(event *eventlog.Event) error { return i.AddWithTime(event, ImportTime) }

// AddWithTime is Add for an event that was committed before. commitTimeMs is 0 if it is unknown.
func (i *Importer) AddWithTime(event *eventlog.Event, commitTimeMs int64) error {
	if i.err == nil {
		i.records, i.hasMetadata = eventlog.AppendRecord(i.records, event), true
		i.countRecord(commitTimeMs, event)
	}
	return i.err
}

// AddRecords queues a copy of eventCount encoded events, which have no topics. Of those that the store has, it sends only the last block.
func (i *Importer) AddRecords(records []byte, eventCount int) error {
	reader := eventlog.NewReader(records)
	for index := 0; index < eventCount && i.err == nil; index++ {
		if !reader.Next() {
			i.err = fmt.Errorf("records hold %d events, expected %d: %w", index, eventCount, eventlog.ErrInvalid)
			break
		}
		i.records = append(i.records, reader.Record.Bytes...)
		i.countRecord(ImportTime, &reader.Record.Event)
	}
	return i.err
}

// ConfirmedSeq returns the last event that is known to be in the store. It may be
// called concurrently.
func (i *Importer) ConfirmedSeq() uint64 { return i.confirmedSeq.Load() }

// SkippedSeq returns the last event that the store had before the import.
func (i *Importer) SkippedSeq() uint64 { return i.existingHead.Seq }

// Close waits until every queued event is durable, and returns the position after them.
func (i *Importer) Close() (eventlog.Cursor, error) {
	if i.err == nil && i.recordCount > 0 {
		i.sealBlock()
	}
	if i.err == nil && len(i.batch) > 0 {
		i.submitBatch()
	}
	close(i.batches)
	if err := i.stages.Wait(); err != nil {
		i.err = err
	}
	return i.cursor, i.err
}

func (i *Importer) countRecord(commitTimeMs int64, event *eventlog.Event) {
	i.metadata.AddEvent(commitTimeMs, event.Topics)
	i.recordCount, i.topicSize = i.recordCount+1, i.topicSize+event.GetTopicSize()
	if len(i.records)+i.topicSize >= eventlog.TargetBlockSize || i.cursor.Seq+uint64(i.recordCount) == i.existingHead.Seq {
		i.sealBlock()
	}
}

func (i *Importer) sealBlock() {
	block := eventlog.NewBlock(i.cursor, i.records, i.recordCount)
	block.Metadata, i.topicSize = i.metadata.Build(), 0
	i.cursor, i.records, i.recordCount = block.End, make([]byte, 0, eventlog.TargetBlockSize+eventlog.TargetBlockSize/16), 0
	if !i.hasMetadata && block.End.Seq <= i.existingHead.Seq {
		i.batch, i.batchSize = i.batch[:0], 0
	}
	// The retry of a request omits only new events, so they start one of their own.
	if i.batch, i.batchSize = append(i.batch, block), i.batchSize+block.GetSize(); i.batchSize >= importBatchSize || block.End.Seq == i.existingHead.Seq {
		i.submitBatch()
	}
}

func (i *Importer) submitBatch() {
	select {
	case i.batches <- i.batch:
	case <-i.stageContext.Done():
		i.err = context.Cause(i.stageContext)
	}
	i.batch, i.batchSize = nil, 0
}

// importRequest holds the events startSeq+1 to endSeq.
type importRequest struct {
	body             []byte
	blocks           []eventlog.Block
	startSeq, endSeq uint64
}

func newImportRequest(blocks ...eventlog.Block) importRequest {
	request := importRequest{blocks: blocks, startSeq: blocks[0].Start.Seq, endSeq: blocks[len(blocks)-1].End.Seq}
	for _, block := range blocks {
		request.body = apiwire.AppendBlock(request.body, block)
	}
	return request
}

// RefusedEventError means that the store has every event before Seq and refuses that one.
type RefusedEventError struct {
	error
	Seq uint64
}

func (e RefusedEventError) Unwrap() error { return e.error }

func (i *Importer) compressBatches(requests chan<- importRequest) error {
	defer close(requests)
	for batch := range i.batches {
		var compressors errgroup.Group
		compressors.SetLimit(runtime.GOMAXPROCS(0))
		for index := range batch {
			compressors.Go(func() error {
				batch[index] = batch[index].Compress()
				return nil
			})
		}
		_ = compressors.Wait() // Compression cannot fail.
		select {
		case requests <- newImportRequest(batch...):
		case <-i.stageContext.Done():
			return context.Cause(i.stageContext)
		}
	}
	return nil
}

func (i *Importer) sendRequests(requests <-chan importRequest) error {
	for request := range requests {
		if err := i.sendUntilRefusal(request); err != nil {
			return err
		}
	}
	return nil
}

// sendUntilRefusal bisects a request with a repeated event ID, because the node refuses that event's whole block.
func (i *Importer) sendUntilRefusal(request importRequest) (err error) {
	err = i.sendRequest(request)
	refusalCodes := []string{wire.CodeInvalidRequest, wire.CodeSchemaViolation, wire.CodeEventIDConflict, wire.CodeEventDropped}
	if request.endSeq <= i.existingHead.Seq || !slices.ContainsFunc(refusalCodes, func(code string) bool { return apiwire.HasCode(err, code) }) {
		return err
	}
	if request.endSeq == request.startSeq+1 {
		return RefusedEventError{err, request.endSeq}
	}
	blocks := request.blocks
	if len(blocks) == 1 {
		middleSeq := (request.startSeq + request.endSeq) / 2
		first, firstError := blocks[0].SliceUntil(middleSeq)
		second, secondError := blocks[0].SliceAfter(middleSeq)
		if firstError != nil || secondError != nil {
			return errors.Join(err, firstError, secondError)
		}
		blocks = []eventlog.Block{first.Compress(), second.Compress()}
	}
	if err := i.sendUntilRefusal(newImportRequest(blocks[:len(blocks)/2]...)); err != nil {
		return err
	}
	return i.sendUntilRefusal(newImportRequest(blocks[len(blocks)/2:]...))
}

// sendRequest counts each stored block as progress, and omits it from the next attempt.
func (i *Importer) sendRequest(request importRequest) error {
	upload := call{method: http.MethodPost, path: FormatStorePath(i.storeID, "import"), contentType: apiwire.BlocksContentType, body: request.body}
	var position apiwire.Position
	upload.checkResult = requireCursor(&position.Cursor)
	blocks := request.blocks
	err := i.client.retry(i.stageContext, func(current *attempt) error {
		stopWatching := current.watchHead(i.stageContext, i.storeID)
		err := current.fetchJSON(i.stageContext, upload, &position)
		// The last block is always sent. The node compares its hash, which covers the omitted blocks, but not the topics of earlier imports.
		for headSeq := stopWatching(); len(blocks) > 1 && blocks[0].Start.Seq >= i.existingHead.Seq && blocks[0].End.Seq <= headSeq; blocks = blocks[1:] {
			upload.body = upload.body[len(apiwire.AppendBlockHeader(nil, blocks[0]))+len(blocks[0].Data):]
			current.hasProgressed = true
		}
		return err
	})
	if err == nil && position.HeadSeq < request.endSeq {
		err = fmt.Errorf("the response confirms only head_seq %d", position.HeadSeq)
	}
	if err != nil {
		return fmt.Errorf("import events %d to %d into store %q: %w", request.startSeq+1, request.endSeq, i.storeID, err)
	}
	i.confirmedSeq.Store(request.endSeq)
	return nil
}
