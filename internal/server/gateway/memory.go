package gateway

import (
	"net/http"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// The memory of an idle connection, an HTTP request and a wire.FrameStream without its tables, in bytes.
const (
	connectionSize = 16 << 10
	RequestSize    = 48 << 10
	streamSize     = 2 << 20
	// minExcerptStreamSize is reserved at once, so that a lack of memory restarts a stream only after hundreds of events.
	minExcerptStreamSize = 512 << 10
)

// EstimateRequestSize returns RequestSize, or more for a request with unusually large headers.
func EstimateRequestSize(request *http.Request) int {
	// The URL and the token are parsed into copies, and each header takes an entry of a map.
	const includedSize, copyCount, entrySize = 16 << 10, 3, 128
	size := copyCount * len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			size += entrySize + len(name) + copyCount*len(value)
		}
	}
	return RequestSize + max(size-includedSize, 0)
}

// unknownStoreID owns the memory of connections that have not named a store.
const unknownStoreID = ""

// memoryUses are the gateway's entries in Config.Memory.
type memoryUses struct {
	connections, idleSockets, incoming, unsent, updates, tails, streams, filteredStreams *memory.Use
}

func addMemoryUses(account *memory.Account) memoryUses {
	return memoryUses{
		connections: account.AddUse("connections", 4),
		idleSockets: account.AddUse("idle_sockets", 4),
		incoming:    account.AddUse("incoming_messages", 1),
		unsent:      account.AddUse("unsent_messages", 0.5),
		updates:     account.AddUse("unflushed_updates", 1),
		tails:       account.AddUse("recent_events", 0.25),
		streams:     account.AddUse("compression_streams", 0.4),
		// These are many, and must leave the shared ones their memory.
		filteredStreams: account.AddUse("filtered_streams", 0.4),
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

const (
	// Updates of up to unreservedInboxSize bytes are part of the memory of a feed's connections.
	unreservedInboxSize = 4 << 10
	// maxInboxOverdraftDuration spans several flushes, so that only a feed that has fallen behind ends.
	maxInboxOverdraftDuration = time.Second
)

// inboxMemory accounts for the updates that wait for the flush of a feed.
type inboxMemory struct {
	reservation memory.Reservation
	size        int
	// overdraftTime is zero, or when they first exceeded the store's share.
	overdraftTime time.Time
}

func (m *inboxMemory) addUpdate(size int) {
	if m.size += size; m.size <= unreservedInboxSize || m.reservation.GrowTo(m.size) == nil {
		return
	}
	if m.reservation.Resize(m.size); m.overdraftTime.IsZero() {
		m.overdraftTime = time.Now()
	}
}

func (m *inboxMemory) isExhausted() bool {
	return !m.overdraftTime.IsZero() && time.Since(m.overdraftTime) >= maxInboxOverdraftDuration
}

func (m *inboxMemory) release() {
	m.reservation.Release()
	m.size, m.overdraftTime = 0, time.Time{}
}

// streamPool implements delivery.StreamPool.
type streamPool struct {
	use *memory.Use
	// isFiltered selects wire.NewExcerptStream.
	isFiltered bool
	idle       sync.Pool
	// reservations maps each acquired stream to its *memory.Reservation.
	reservations sync.Map
}

func (p *streamPool) getSize(tableSize int) int {
	if p.isFiltered {
		return max(minExcerptStreamSize, tableSize)
	}
	return streamSize + tableSize
}

func (p *streamPool) Acquire() *wire.FrameStream {
	reservation := p.use.NewReservation(unknownStoreID)
	if reservation.GrowTo(p.getSize(0)) != nil {
		return nil
	}
	stream, isFound := p.idle.Get().(*wire.FrameStream)
	if !isFound && p.isFiltered {
		stream = wire.NewExcerptStream()
	} else if !isFound {
		stream = wire.NewFrameStream()
	}
	p.reservations.Store(stream, &reservation)
	return stream
}

func (p *streamPool) ReserveTables(stream *wire.FrameStream) bool {
	reservation, _ := p.reservations.Load(stream)
	return reservation.(*memory.Reservation).GrowTo(p.getSize(stream.GetTableSize())) == nil
}

func (p *streamPool) Release(stream *wire.FrameStream) {
	reservation, _ := p.reservations.LoadAndDelete(stream)
	reservation.(*memory.Reservation).Release()
	stream.Reset(false)
	p.idle.Put(stream)
}
