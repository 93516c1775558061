package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/wistera/lineal/internal/server/logread/blockstream"
)

const (
	// peerStreamTimeout covers the owner's queue of encodings on saturated processors, where
	// a second encoding would cost most. It is below a device's timeout for a block.
	peerStreamTimeout                      = time.Minute
	minPeerStreamDelay, maxPeerStreamDelay = 50 * time.Millisecond, 500 * time.Millisecond
)

var errStreamDeclined = errors.New("this node has no reader of the store, or no memory for its streams")

// StreamFetcher calls ExportStream on the replica that encodes target for the whole cluster. It fails if that is this node.
type StreamFetcher func(ctx context.Context, storeID string, target blockstream.Range) (envelope []byte, err error)

// ExportStream returns an aligned stream, or nothing while that is being encoded. It does not block.
func (g *Gateway) ExportStream(storeID string, target blockstream.Range) (envelope []byte, _ error) {
	g.mutex.Lock()
	f := g.feeds[storeID]
	g.mutex.Unlock()
	envelope, encoder, isAccepted := g.log.Streams.Export(f, target)
	if !isAccepted {
		return nil, errStreamDeclined
	}
	if encoder != nil {
		go func() {
			defer encoder.Close()
			ctx, cancel := context.WithTimeout(context.Background(), peerStreamTimeout)
			defer cancel()
			encoder.FinishEncoding(f.encodeStream(ctx, target, false))
		}()
	}
	return envelope, nil
}

// fetchStream returns nil if this node must encode target itself. A transfer costs a fortieth of that.
func (f *feed) fetchStream(ctx context.Context, target blockstream.Range) *blockstream.Stream {
	g := f.gateway
	if _, isAligned := target.GetNumber(); !isAligned || g.config.FetchStream == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerStreamTimeout)
	defer cancel()
	envelope, err := g.config.FetchStream(ctx, f.storeID, target)
	for delay := minPeerStreamDelay; err == nil && len(envelope) == 0; delay = min(2*delay, maxPeerStreamDelay) {
		if err = sleep(ctx, delay); err == nil {
			envelope, err = g.config.FetchStream(ctx, f.storeID, target)
		}
	}
	if err != nil {
		return nil
	}
	stream, end, err := blockstream.ParseStream(envelope, target.StartSeq)
	if err == nil {
		// The other node may not have learned of a reset of the partition.
		f.mutex.Lock()
		head := f.state.Head()
		f.mutex.Unlock()
		err = g.log.VerifyOnly(ctx, f.storeID, end, head)
	}
	if err != nil {
		return nil
	}
	return stream
}
