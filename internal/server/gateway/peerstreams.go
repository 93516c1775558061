package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
)

const (
	// peerStreamTimeout covers the owner's queue of encodings on saturated processors, where
	// a second encoding would cost most. It is below a device's timeout for a block.
	peerStreamTimeout                      = time.Minute
	minPeerStreamDelay, maxPeerStreamDelay = 50 * time.Millisecond, 500 * time.Millisecond
)

var errStreamDeclined = errors.New("this node has no reader of the store, or no memory for its streams")

// StreamRequest asks another node for an aligned stream.
type StreamRequest struct {
	eventlog.LogID
	Target blockstream.Range
	// NodeID is the node to ask, or 0 for the owner: the replica that encodes Target for the whole cluster.
	NodeID uint64
	// HasIdleEncoder offers to encode Target in place of the owner.
	HasIdleEncoder bool
}

// StreamFetcher calls ExportStream on another node. It fails if this node is the owner.
type StreamFetcher func(ctx context.Context, request StreamRequest) (envelope []byte, err error)

// encodingKey identifies a stream that is encoded in the lane, or waits for an encoder.
type encodingKey struct {
	feed     *feed
	startSeq uint64
}

// delegationError ends that encoding, because another node encodes the stream.
type delegationError struct{ nodeID uint64 }

func (e delegationError) Error() string { return fmt.Sprintf("node %d encodes the stream", e.nodeID) }

// ExportStream returns an aligned stream, or nothing while that is being encoded. It does not block.
// After an error, the caller must encode the stream itself.
func (g *Gateway) ExportStream(callerID uint64, request StreamRequest) (envelope []byte, _ error) {
	g.mutex.Lock()
	f, target := g.feeds[request.StoreID], request.Target
	g.mutex.Unlock()
	if f == nil || f.getLogID() != request.LogID {
		return nil, errStreamDeclined
	}
	// Every long backlog has streams of each replica, so the slowest one would set the pace of all readers.
	if request.HasIdleEncoder {
		if cancel, isFound := g.encodings.LoadAndDelete(encodingKey{f, target.StartSeq}); isFound {
			cancel.(context.CancelCauseFunc)(delegationError{callerID})
			return nil, delegationError{callerID}
		}
	}
	envelope, encoder, isAccepted := g.log.Streams.Export(f, target)
	if !isAccepted {
		return nil, errStreamDeclined
	}
	if encoder != nil {
		go func() {
			defer encoder.Close()
			ctx, cancel := context.WithTimeout(context.Background(), peerStreamTimeout)
			defer cancel()
			encoder.FinishEncoding(f.encodeSharedStream(ctx, target))
		}()
	}
	return envelope, nil
}

// encodeSharedStream is encodeStream in the lane. If another node takes over target meanwhile, it fetches the result.
func (f *feed) encodeSharedStream(ctx context.Context, target blockstream.Range) *blockstream.Stream {
	encodingContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	key := encodingKey{f, target.StartSeq}
	f.gateway.encodings.Store(key, cancel)
	stream := f.encodeStream(encodingContext, target, false)
	f.gateway.encodings.Delete(key)
	// The other node declines until it has the answer of ExportStream.
	if delegation, isDelegated := errors.AsType[delegationError](context.Cause(encodingContext)); isDelegated && sleep(ctx, maxPeerStreamDelay) == nil {
		return cmp.Or(f.fetchStream(ctx, target, delegation.nodeID), stream)
	}
	return stream
}

// fetchStream returns nil if this node must encode target itself. A transfer costs a fortieth of that. nodeID is StreamRequest.NodeID.
func (f *feed) fetchStream(ctx context.Context, target blockstream.Range, nodeID uint64) *blockstream.Stream {
	g := f.gateway
	if _, isAligned := target.GetNumber(); !isAligned || g.config.FetchStream == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerStreamTimeout)
	defer cancel()
	request := StreamRequest{LogID: f.getLogID(), Target: target, NodeID: nodeID}
	envelope, err := g.config.FetchStream(ctx, request)
	for delay := minPeerStreamDelay; err == nil && len(envelope) == 0; delay = min(2*delay, maxPeerStreamDelay) {
		if err = sleep(ctx, delay); err != nil {
			break
		}
		// An owner that keeps up has finished before the longest delay. Holding the encoder limits the offers to those that this node can start.
		request.HasIdleEncoder = nodeID == 0 && delay == maxPeerStreamDelay && !g.isCatchUpThrottled() && g.log.Encoders.TryAcquire(1)
		if envelope, err = g.config.FetchStream(ctx, request); request.HasIdleEncoder {
			g.log.Encoders.Release(1)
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
		err = g.log.VerifyOnly(ctx, request.LogID, end, head)
	}
	if err != nil {
		return nil
	}
	return stream
}
