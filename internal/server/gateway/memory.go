package gateway

import (
	"sync"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

// The memory of an idle connection, an HTTP request and a delivery.Stream, in bytes.
const (
	connectionSize = 16 << 10
	RequestSize    = 48 << 10
	streamSize     = 2 << 20
)

// unknownStoreID owns the memory of connections that have not named a store.
const unknownStoreID = ""

// memoryUses are the gateway's entries in Config.Memory.
type memoryUses struct {
	connections, idleSockets, incoming, unsent, tails, streams *memory.Use
}

func addMemoryUses(account *memory.Account) memoryUses {
	return memoryUses{
		connections: account.AddUse("connections", 4),
		idleSockets: account.AddUse("idle_sockets", 4),
		incoming:    account.AddUse("incoming_messages", 1),
		unsent:      account.AddUse("unsent_messages", 0.5),
		tails:       account.AddUse("recent_events", 0.25),
		streams:     account.AddUse("compression_streams", 0.4),
	}
}

// lendMemoryToCache gives the block cache half of the free memory, up to a quarter of an
// idle node's. A block that misses it is allocated twice, and the garbage collections of a
// storm delay live work: journal/storm-garbage.md.
func (g *Gateway) lendMemoryToCache() {
	idleFreeSize, _ := g.config.Memory.GetStats()
	g.config.Memory.SetCache(func(freeSize int) { g.log.ResizeCache(min(freeSize/2, idleFreeSize/4)) })
}

// reserveTail requires f.mutex. The copy of the rebase queue counts too, but only the tail
// can be discarded: lagging readers then use the stored log.
func (f *feed) reserveTail() {
	queueSize := f.state.GetQueueSize()
	if f.tailMemory.GrowTo(queueSize+f.state.GetTailSize()) != nil {
		f.state.DiscardTail()
	}
	f.tailMemory.Resize(queueSize + f.state.GetTailSize())
}

// streamPool implements delivery.StreamPool. A store holds at most one stream.
type streamPool struct {
	use  *memory.Use
	idle sync.Pool

	mutex        sync.Mutex
	reservations []*memory.Reservation
}

func (p *streamPool) Acquire() *delivery.Stream {
	reservation := p.use.NewReservation(unknownStoreID)
	if reservation.GrowTo(streamSize) != nil {
		return nil
	}
	p.mutex.Lock()
	p.reservations = append(p.reservations, &reservation)
	p.mutex.Unlock()
	if stream, isFound := p.idle.Get().(*delivery.Stream); isFound {
		return stream
	}
	return delivery.NewStream()
}

func (p *streamPool) Release(stream *delivery.Stream) {
	p.idle.Put(stream)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reservations[0].Release()
	p.reservations = p.reservations[1:]
}
