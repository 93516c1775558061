package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	defaultPageEventCount = 1000
	// A page ends with the event that reaches maxPageSize bytes of JSON, or
	// maxScanSize bytes of records, whether or not they matched.
	maxPageSize = 1 << 20
	maxScanSize = 4 << 20

	minCompressedPageSize = 4 << 10
)

// pageBuilder encodes a page while the log is scanned in either direction.
type pageBuilder struct {
	*logRead
	reservation *memory.Reservation
	body        []byte
	cursor      eventlog.Cursor
	eventCount  int
	scanSize    int
}

func (s *Server) servePage(ctx context.Context, current *exchange) error {
	read, err := s.startRead(ctx, current)
	if err != nil {
		return err
	}
	var body []byte
	waitDeadline := time.Now().Add(read.Wait)
	err = current.prepareBody(ctx, func() error {
		page := &pageBuilder{logRead: read, reservation: &current.responseMemory, body: []byte(`{"events":[`), cursor: read.start}
		err := page.addExistingEvents(ctx)
		if err == nil && page.Wait > 0 && page.isWaiting() {
			err = s.waitForEvents(ctx, page, waitDeadline)
		}
		// A short page needs no further memory.
		if err != nil && (page.cursor == read.start || !errors.Is(err, memory.ErrExhausted)) {
			return err
		}
		body = page.finishBody()
		return nil
	})
	if err != nil {
		return err
	}
	// Devices read their earlier events backward, over slow links. For bulk reads, forward, there are blocks.
	if read.IsBackward && len(body) >= minCompressedPageSize && acceptsGzip(current.request) {
		body = compressPage(body)
		current.response.Header().Set("Content-Encoding", "gzip")
	}
	current.responseMemory.Resize(cap(body))
	setContentHeaders(current.response, jsonContentType)
	current.response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	return current.writeBody(body)
}

// acceptsGzip is false for a coding with a weight, which may be 0.
func acceptsGzip(request *http.Request) bool {
	return slices.Contains(strings.Split(strings.ReplaceAll(request.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip")
}

// compressPage uses the level whose state is small enough to need no reservation.
func compressPage(body []byte) []byte {
	var compressed bytes.Buffer
	// The level is valid, and a bytes.Buffer accepts every write.
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.StatelessCompression)
	_, _ = writer.Write(body)
	_ = writer.Close()
	return compressed.Bytes()
}

func (p *pageBuilder) addExistingEvents(ctx context.Context) (err error) {
	for err == nil && !p.isFull() && p.hasMore() {
		if p.IsBackward {
			err = p.addPreviousBlock(ctx)
		} else {
			err = p.addNextBlock(ctx)
		}
		p.reservation.Resize(cap(p.body))
	}
	return err
}

func (p *pageBuilder) isFull() bool {
	return p.eventCount >= cmp.Or(p.Limit, defaultPageEventCount) || len(p.body) >= maxPageSize || p.scanSize >= maxScanSize
}

func (p *pageBuilder) hasMore() bool {
	if p.IsBackward {
		return p.cursor.Seq > p.getEndSeq()
	}
	return p.cursor.Seq < p.getEndSeq()
}

func (p *pageBuilder) isWaiting() bool {
	return p.eventCount == 0 && !p.isFull() && !p.isComplete(p.cursor.Seq)
}

// addEvent scans event. getCursor returns the position after it.
func (p *pageBuilder) addEvent(event *eventlog.Event, commitTimeMs int64, getCursor func() eventlog.Cursor) {
	if !p.selects(event) {
		return
	}
	if p.eventCount++; p.eventCount > 1 {
		p.body = append(p.body, ',')
	}
	var cursor *eventlog.SignedCursor
	if p.HasEventCursors {
		cursor = new(p.signer.Sign(getCursor()))
	}
	p.body = apiwire.AppendEvent(p.body, event, commitTimeMs, cursor, apiwire.FramingDocument)
}

// admitBlock reserves the memory for scanning block. It estimates a whole unfiltered page
// from the first block, so that the body is not copied as it grows.
func (p *pageBuilder) admitBlock(block eventlog.Block) error {
	textSize, growth := apiwire.EstimateTextSize(block), 0
	if p.selectsAll() && p.eventCount == 0 {
		eventCount := min(uint64(cmp.Or(p.Limit, defaultPageEventCount)), max(p.getEndSeq(), p.cursor.Seq)-min(p.getEndSeq(), p.cursor.Seq))
		growth = int(min(eventCount*uint64(textSize/block.EventCount()), maxPageSize))
	}
	err := reserveBuffer(p.reservation, cap(p.body)+max(growth, textSize)+estimateDecodedSize(block))
	if err == nil {
		p.body = slices.Grow(p.body, growth)
	}
	return err
}

// readPlainBlock returns the uncompressed block that continues the page at its cursor.
func (p *pageBuilder) readPlainBlock(ctx context.Context) (eventlog.Block, error) {
	block, err := p.log.ReadForPage(ctx, p.LogID, p.cursor.Seq, p.head.Seq, p.IsBackward)
	if err == nil {
		err = p.admitBlock(block)
	}
	if err != nil {
		return eventlog.Block{}, err
	}
	return p.log.Decompress(p.LogID, block)
}

func (p *pageBuilder) addNextBlock(ctx context.Context) error {
	skipped, err := p.log.SkipUnselected(ctx, p.getTopicQuery(), p.cursor, p.getEndSeq(), p.head)
	if err != nil {
		return err
	}
	p.cursor = skipped
	block, err := p.readPlainBlock(ctx)
	if err == nil {
		block, err = block.ResumeAt(p.cursor)
	}
	if err != nil {
		return err
	}
	return p.addBlock(block)
}

// addBlock scans an uncompressed block that starts at the cursor.
func (p *pageBuilder) addBlock(block eventlog.Block) (err error) {
	p.cursor, err = p.scanForward(block, func(scan *blockScan) bool {
		p.addEvent(&scan.Record.Event, scan.commitTimeMs, scan.getCursor)
		return !p.isFull() && scan.Record.Seq < p.getEndSeq()
	})
	p.scanSize += block.GetSize()
	return err
}

func (p *pageBuilder) addPreviousBlock(ctx context.Context) error {
	block, err := p.readPlainBlock(ctx)
	if err == nil {
		block, err = block.SliceUntil(p.cursor.Seq)
	}
	if err == nil && block.End != p.cursor {
		err = fmt.Errorf("block that ends at seq %d does not precede cursor %s: %w", block.End.Seq, p.cursor, eventlog.ErrCorrupt)
	}
	if err != nil {
		return err
	}
	records, err := block.AppendRecords(make([]eventlog.Record, 0, block.EventCount()), block.Start.Seq)
	if err != nil {
		return err
	}
	// A prefix hash can only be computed forward.
	starts, commitTimesMs, times := make([]eventlog.Cursor, len(records)), make([]int64, len(records)), block.Metadata.ReadTimes()
	for index, cursor := 0, block.Start; index < len(records); index++ {
		starts[index], cursor = cursor, cursor.Advance(records[index].Bytes, 1)
		commitTimesMs[index] = times.Next()
	}
	for index, start := range slices.Backward(starts) {
		if p.isFull() || !p.hasMore() {
			break
		}
		p.addEvent(&records[index].Event, commitTimesMs[index], func() eventlog.Cursor { return p.cursor })
		p.cursor = start
	}
	p.scanSize += block.GetSize()
	return nil
}

// waitForEvents follows the store until page has an event or deadline has passed.
func (s *Server) waitForEvents(ctx context.Context, page *pageBuilder, deadline time.Time) error {
	follower, err := s.config.Gateway.Follow(page.LogID, page.cursor)
	if err != nil {
		return err
	}
	defer follower.Close()
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for page.isWaiting() {
		page.reservation.Release()
		batch, err := follower.Peek(waitContext, func(block eventlog.Block) error {
			// After a refusal, the next attempt finds block among the existing events.
			page.head = eventlog.Cursor{Seq: max(page.head.Seq, block.End.Seq)}
			return page.admitBlock(block)
		})
		switch {
		case err != nil && waitContext.Err() != nil:
			return ctx.Err()
		case err != nil:
			return err
		case batch.IsStale:
			return fmt.Errorf("no contact with a majority of the replicas of store %q: %w", page.StoreID, backend.ErrUnavailable)
		}
		// Only the sequence number of the head is used from here on.
		page.head = eventlog.Cursor{Seq: max(page.head.Seq, batch.HeadSeq)}
		if err := page.addBlock(batch.Block); err != nil {
			return err
		}
		follower.Advance(batch)
	}
	return nil
}

func (p *pageBuilder) finishBody() []byte {
	end, _ := json.Marshal(apiwire.SignedPageEnd{Cursor: p.signer.Sign(p.cursor), HeadSeq: p.head.Seq, HasMore: p.hasMore()}) // Its fields cannot fail.
	return append(append(append(p.body, "],"...), end[len("{"):]...), '\n')
}
