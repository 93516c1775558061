package gateway

import (
	"context"
	"runtime"
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
)

// A stream costs 4 µs for each event, and a stored block almost nothing. So a reader that shares
// it with few others gets one only on a slow link after an outage, from a node that is not busy.
const (
	// maxLoneBacklogCount covers what a busy store adds while a slow link downloads a snapshot.
	maxLoneBacklogCount = 1 << 18
	// A longer backlog starts with stored blocks.
	maxImmediateBacklogCount = 1 << 14
	maxLoneLinkRate          = 4 << 20 // in bytes per second
	maxLoneLaneDelay         = 20 * time.Millisecond
)

const (
	// encodingReadTimeout keeps an unavailable store from holding an encoder.
	encodingReadTimeout = time.Second
	// maxUrgentEncodingDelay bounds the wait of recent events for a stream that is encoded in the lane.
	maxUrgentEncodingDelay = 100 * time.Millisecond
	// encodingTenant gives the encodings a share of their own, since all readers of a store wait for them. No token has this prefix.
	encodingTenant = "\x00encoding"
	// encodingCostFactor is the cost of encoding a plain byte, relative to that of decoding one.
	encodingCostFactor = 4
)

// seekStream reports whether the events after afterSeq come from a shared stream. It may encode that, or wait for it.
func (u *catchUp) seekStream(ctx context.Context, afterSeq, headSeq uint64) bool {
	c := u.connection
	if !c.acceptsStructure {
		return false
	}
	u.mutex.Lock()
	linkRate := u.window.GetRate()
	u.mutex.Unlock()
	// Behind a busy lane every link seems slow.
	isLaneBusy := c.gateway.isCatchUpThrottled()
	isThrottled := afterSeq < c.backlogEndSeq && isLaneBusy
	isNodeBusy := isLaneBusy || c.gateway.scheduler.GetEpochLength() >= pacing.TargetEpochLength
	// The first Progress shows the link's rate, and by then whether the device is the first of a storm.
	// A busy node waits for it too, so a backlog of two blocks costs no encoding.
	isTooEarly := linkRate == 0 && (headSeq-afterSeq > maxImmediateBacklogCount || isNodeBusy)
	isWorthEncoding := linkRate <= maxLoneLinkRate && headSeq-afterSeq <= maxLoneBacklogCount && !isThrottled && !isTooEarly
	u.streams.SetNodeBusy(isNodeBusy)
	step := u.streams.Plan(time.Now(), afterSeq, headSeq, isWorthEncoding)
	switch {
	case step.Target != nil:
		var stream *blockstream.Stream
		_ = u.bypass.run(ctx, afterSeq, func(ctx context.Context, isUrgent bool) (int, error) {
			stream = u.obtainStream(ctx, *step.Target, isUrgent)
			return 0, nil
		})
		u.streams.FinishEncoding(stream)
	case step.Encoded != nil:
		_ = u.bypass.run(ctx, afterSeq, func(ctx context.Context, isUrgent bool) (int, error) {
			var timeout <-chan time.Time
			if isUrgent {
				timeout = time.After(maxUrgentEncodingDelay)
			}
			select {
			case <-step.Encoded:
			case <-timeout:
			case <-ctx.Done():
			}
			return 0, nil
		})
	}
	return u.streams.Join(afterSeq)
}

// obtainStream encodes or fetches target. The result may be nil.
func (u *catchUp) obtainStream(ctx context.Context, target blockstream.Range, isUrgent bool) *blockstream.Stream {
	f := u.connection.feed
	if isUrgent {
		return f.encodeStream(ctx, target, true)
	}
	u.streams.SetRemote(true)
	stream := f.fetchStream(ctx, target, 0)
	if u.streams.SetRemote(false); stream == nil {
		return f.encodeSharedStream(ctx, target)
	}
	return stream
}

// isCatchUpThrottled also holds while handshakes wait, since they announce a crowd.
func (g *Gateway) isCatchUpThrottled() bool {
	return max(g.admission.GetDelay(admission.ClassCatchUp), g.admission.GetDelay(admission.ClassHandshake)) > maxLoneLaneDelay
}

// encodeStream ends the stream at a block that it cannot read, and leaves the retries to readBlock. The result may be nil.
func (f *feed) encodeStream(ctx context.Context, target blockstream.Range, isUrgent bool) *blockstream.Stream {
	g, storeID := f.gateway, f.storeID
	if !isUrgent {
		// Encodings that run one after another need less memory, and the first readers start sooner.
		if g.log.Encoders.Acquire(ctx, 1) != nil {
			return nil
		}
		defer g.log.Encoders.Release(1)
	}
	encoder := g.streams.Acquire()
	if encoder == nil {
		return nil
	}
	defer g.streams.Release(encoder)
	encoder.Reset(true)
	builder := blockstream.NewBuilder(target, encoder)
	var buffer []byte
	addBlock := func() (cost int, err error) {
		block, err := f.readForEncoding(ctx, builder.GetSeq())
		if err == nil && block.IsCompressed {
			block, err = block.DecompressInto(buffer)
			buffer = block.Data
		}
		if err != nil {
			return 0, err
		}
		return encodingCostFactor * block.PlainSize, builder.AddBlock(block)
	}
	for err := error(nil); err == nil && !builder.IsComplete() && g.streams.ReserveTables(encoder); runtime.Gosched() {
		if isUrgent {
			_, err = addBlock()
		} else {
			err = g.log.RunInLane(admission.WithTenant(ctx, encodingTenant), storeID, addBlock)
		}
	}
	g.metrics.encodedEvents.WithLabelValues(getEncodingCause(target, isUrgent)).Add(float64(builder.GetSeq() - target.StartSeq))
	return builder.Finish()
}

// getEncodingCause returns the label of metrics.encodedEvents.
func getEncodingCause(target blockstream.Range, isUrgent bool) string {
	if isUrgent {
		return "recent"
	} else if _, isAligned := target.GetNumber(); isAligned {
		return "aligned"
	}
	return "cursor"
}

func (f *feed) readForEncoding(ctx context.Context, afterSeq uint64) (eventlog.Block, error) {
	f.mutex.Lock()
	action, block := f.state.Read(eventlog.Cursor{Seq: afterSeq})
	f.mutex.Unlock()
	if action == delivery.ActionSendBlock {
		return block, nil
	}
	ctx, cancel := context.WithTimeout(ctx, encodingReadTimeout)
	defer cancel()
	return f.gateway.log.ReadUrgently(ctx, f.getLogID(), afterSeq)
}

// sendFromStream returns the cursor after what it has sent, which may be nothing.
func (u *catchUp) sendFromStream(ctx context.Context, cursor eventlog.Cursor) (eventlog.Cursor, error) {
	c, maxSize := u.connection, 0
	if u.streams.IsCrowded() {
		// An envelope costs a write and a Progress whatever its size, but a device applies it in one step.
		u.mutex.Lock()
		maxSize = u.window.GetEnvelopeSize(u.getRoundTrip())
		u.mutex.Unlock()
	}
	send := func() (size int) {
		// Any number of other catch-ups may have sent blocks during the wait in the lane.
		if !c.canQueueData() {
			return 0
		}
		envelope, end := u.streams.Next(cursor.Seq, maxSize)
		if envelope != nil {
			u.send(nil, envelope, end.Seq)
			cursor = end
		}
		return len(envelope)
	}
	err := u.bypass.run(ctx, cursor.Seq, func(ctx context.Context, isUrgent bool) (int, error) {
		if isUrgent {
			return send(), nil
		}
		return 0, c.gateway.log.RunInLane(ctx, c.feed.storeID, func() (int, error) { return send() / logread.SendCostDivisor, nil })
	})
	return cursor, err
}
