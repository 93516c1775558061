package node

import (
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/requests"
)

var (
	_ backend.Backend    = (*Backend)(nil)
	_ logread.TopicIndex = (*Backend)(nil)
)

// Backend reads and writes any store, wherever its replicas are. It hands the messages of devices to the loop itself.
type Backend struct {
	*requests.Client
	*reads.Reader
	env  *nodeenv.Environment
	loop *loop
	// leaderIDs holds the relay's leader of each partition.
	leaderIDs nodeenv.PartitionValues
}

// Subscribe implements backend.Backend.
func (b *Backend) Subscribe(storeID string, listener backend.Listener) (cancel func()) {
	b.loop.inbox.add(func(now time.Time) { b.loop.engine.Relay.Subscribe(now, storeID, listener) })
	return sync.OnceFunc(func() {
		b.loop.inbox.add(func(time.Time) { b.loop.engine.Relay.Unsubscribe(storeID) })
	})
}

// NewConnectionID implements backend.Backend.
func (b *Backend) NewConnectionID() uint64 { return b.env.AllocateID() }

// Send implements backend.Backend.
func (b *Backend) Send(storeID string, connection backend.Connection, message *wire.ClientMessage, onReceipt backend.ReceiptFunc) {
	connection.EpochLength = time.Duration(b.loop.inbox.pollLength.Load())
	b.loop.inbox.addOrMarkLoss(storeID, func(time.Time) { b.loop.engine.Relay.Send(storeID, connection, message, onReceipt) }, message.SizeVT(), func() input {
		return func(time.Time) { b.loop.engine.Relay.Resubscribe(storeID) }
	})
}

// FindLeaderID implements backend.Backend.
func (b *Backend) FindLeaderID(storeID string) uint64 {
	return b.leaderIDs.Load(b.env.Placement.Load().FindPartition(storeID))
}

// Disconnect implements backend.Backend.
func (b *Backend) Disconnect(storeID string, connectionID uint64) {
	b.loop.inbox.add(func(time.Time) { b.loop.engine.Relay.Disconnect(storeID, connectionID) })
}
