package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/admission"
)

const (
	// pushWindowTimeout bounds how long a large push blocks its connection's reader.
	pushWindowTimeout = 2 * time.Second
	// importWindowTimeout is longer, because a refusal wastes the upload of the following blocks.
	importWindowTimeout = 20 * time.Second
	// After storageWaitTimeout a push proceeds, because small pushes alone can keep the storage behind.
	storageWaitTimeout = 2 * time.Second
	// A compressed block counts at least as its records divided by plainSizeDivisor, since every replica decodes them.
	plainSizeDivisor = 4
	// BlockingFlowSuffix follows a store ID, which has no control character, to give a separate share of the window to
	// replays and pushes with a turn. The store's other pushes wait for those, and would make them miss their timeouts.
	BlockingFlowSuffix = "\x00blocking"
)

// ErrPushWindowFull refuses a large push that has waited for too long behind others.
var ErrPushWindowFull = errors.New("too many large pushes are waiting on this node")

// AcquirePushWindow waits until a push with size bytes of events may go to its leader.
// A small one never waits. release should follow once the push has its result.
func (g *Gateway) AcquirePushWindow(ctx context.Context, storeID string, size int) (release func(), err error) {
	if !strings.HasSuffix(storeID, BlockingFlowSuffix) {
		g.WaitForStorage(ctx, size)
	}
	return g.acquireWindow(ctx, storeID, size, pushWindowTimeout)
}

// WaitForStorage delays a large push of size bytes while the storage is behind, for at most storageWaitTimeout.
func (g *Gateway) WaitForStorage(ctx context.Context, size int) {
	if size >= admission.MinLargePushSize && g.config.WaitForStorage != nil {
		ctx, cancel := context.WithTimeout(ctx, storageWaitTimeout)
		defer cancel()
		g.config.WaitForStorage(ctx, size)
	}
}

// AcquireImportWindow is AcquirePushWindow for one block of an import.
func (g *Gateway) AcquireImportWindow(ctx context.Context, storeID string, block eventlog.Block) (release func(), err error) {
	return g.acquireWindow(ctx, storeID, max(len(block.Data), block.PlainSize/plainSizeDivisor), importWindowTimeout)
}

func (g *Gateway) acquireWindow(ctx context.Context, storeID string, size int, timeout time.Duration) (release func(), err error) {
	if size < admission.MinLargePushSize {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, ErrPushWindowFull)
	defer cancel()
	if release, err = g.pushWindow.Acquire(ctx, storeID, size); err != nil {
		g.metrics.refusals.WithLabelValues(wire.CodeOverloaded).Inc()
	}
	return release, err
}

// windowCredit is the size of the events of a connection's latest chain that have passed the window.
type windowCredit struct {
	chain uint64
	size  int
}

// chargeMessage returns the bytes of a Push or Replay that must pass the window. For a Replay, those are only
// what it adds to its chain. The leader would take its wait for a slow link, and answer with further probes.
func (w *windowCredit) chargeMessage(chain uint64, message *wire.ClientMessage) (size int) {
	if chain > w.chain {
		*w = windowCredit{chain: chain}
	}
	if replay := message.GetReplay(); replay == nil {
		size = sumRecordSizes(message.GetPush().GetVersions())
	} else if size = sumRecordSizes(replay.GetVersions()) - w.size; size < admission.MinLargePushSize {
		return 0
	}
	w.size += size
	return size
}

func sumRecordSizes(versions []*wire.Version) (size int) {
	for _, version := range versions {
		size += len(version.GetRecord())
	}
	return size
}

// acquirePushWindow holds size bytes of the window until the store's updates have carried as many.
func (f *feed) acquirePushWindow(connectionID uint64, size int, isReplay bool) error {
	if size < admission.MinLargePushSize {
		return nil
	}
	flow := f.storeID
	if isReplay {
		flow += BlockingFlowSuffix
	}
	release, err := f.gateway.AcquirePushWindow(context.Background(), flow, size)
	if err == nil {
		f.inbox.mutex.Lock()
		defer f.inbox.mutex.Unlock()
		f.inbox.largePushes.addPush(largePush{connectionID: connectionID, remainingSize: size, expiry: time.Now().Add(admission.GetHoldTimeout(size)), release: release})
	}
	return err
}

type largePush struct {
	connectionID  uint64
	remainingSize int
	expiry        time.Time
	release       func()
}

// largePushList holds a store's pushes in the window, oldest first.
type largePushList []largePush

func (l *largePushList) addPush(added largePush) {
	// A duplicate causes no update, and would consume those of its successors.
	*l = append(slices.DeleteFunc(*l, func(push largePush) bool { return time.Now().After(push.expiry) }), added)
}

func (l *largePushList) recordRestart(connectionID uint64) {
	*l = slices.DeleteFunc(*l, func(push largePush) bool {
		if push.connectionID == connectionID {
			push.release()
		}
		return push.connectionID == connectionID
	})
}

func (l *largePushList) recordUpdate(size int) {
	for ; len(*l) > 0; *l = slices.Delete(*l, 0, 1) {
		oldest := &(*l)[0]
		if oldest.remainingSize -= size; oldest.remainingSize > 0 {
			return
		}
		size = -oldest.remainingSize
		oldest.release()
	}
}
