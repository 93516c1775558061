package sequencer

import "time"

// Policy selects what happens to a push that the server is ahead of.
type Policy string

// PolicyQueue is the only policy that keeps P7 under contention. The others gain
// nothing in production; they reproduce the comparison in journal/contention.md.
const (
	PolicyQueue   Policy = "queue"   // concurrent replay on offers
	PolicyTurns   Policy = "turns"   // one queue entry at a time
	PolicyRetry   Policy = "retry"   // plain rejection
	PolicyBackoff Policy = "backoff" // plain rejection with a growing, random delay
)

// Config holds the tuning of the rebase queue. journal/contention.md, journal/queue-policy.md
// and journal/queue-tail.md have the measurements behind the defaults.
type Config struct {
	Policy Policy
	// WindowEntryCount and WindowSize (bytes) bound the part of the queue that gets
	// offers. Beyond it, the pushes of a device merge into one entry. congestion.go scales the size.
	WindowEntryCount, WindowSize int
	// MaxExtensionFactor times WindowSize bounds the bytes by which the window extends with the rate of commits; see extension.go.
	MaxExtensionFactor int
	// ChainWindowSize bounds one device's share of the window, in bytes.
	ChainWindowSize int
	// UnpublishedSize bounds the bytes of queued events that are outside the window, as no replay needs them.
	// All may be published at once, so with one more group it must not exceed wire.MaxChainSize.
	UnpublishedSize int
	// StagingSize bounds the bytes of waiting events that are published ahead of their admission.
	StagingSize int
	// MaxSize bounds the unconfirmed events of a store, in bytes.
	MaxSize int
	// MaxProposedSize is the number of unconfirmed bytes at which proposing pauses. With
	// one more push, the window and the staged events, an update must stay below eventlog.MaxPlainSize.
	MaxProposedSize int
	// GenerationKeyCount bounds each of the two generations of remembered conflict keys.
	GenerationKeyCount int
	// MaxKeyIndexSize bounds the remembered conflict keys and counter limits of the stores that share Counters, in bytes.
	MaxKeyIndexSize int
	// MaxLagEventCount is the distance from the head beyond which a conflicting
	// push gets a plain rejection.
	MaxLagEventCount uint64
	// OldConflictEventCount is the distance from the head to a push's latest conflict beyond which
	// it gets one plain rejection, so that its author pulls only up to that conflict.
	OldConflictEventCount uint64
	// MaxOfferCount bounds the outstanding offers of a device, except those that start at an earlier event.
	MaxOfferCount int
	// OfferInterval is the least time between two outstanding offers of a device.
	OfferInterval time.Duration
	// A link is slow if its round trip exceeds the threshold: SlowFactor times the store's
	// median plus SlowMargin, and at least SlowRoundTrip.
	SlowFactor                float64
	SlowMargin, SlowRoundTrip time.Duration
	// SlowWait is how long a slow link waits outside the queue at its average round trip, at least.
	// A longer one favors the fast links, and a shorter one the slow links.
	SlowWait time.Duration
	// MaxDemotionCount bounds how often an event of a slow link loses its position to faster links.
	MaxDemotionCount int
	// An offer's timeout is TimeoutMargin plus TimeoutFactor times the delay predicted on admission.
	TimeoutMargin time.Duration
	TimeoutFactor float64
	// MaxTimeout bounds the timeout of every offer and turn.
	MaxTimeout time.Duration
	// Counters must be the same for all sequencers of a store in one term. Those that share it must not run concurrently.
	Counters *Counters
}

// DefaultConfig returns the production settings, with new Counters.
func DefaultConfig() Config {
	return Config{
		Policy:           PolicyQueue,
		WindowEntryCount: 4000, WindowSize: 768 << 10, MaxExtensionFactor: 2, ChainWindowSize: 128 << 10,
		UnpublishedSize: 3 << 20, StagingSize: 1 << 20,
		MaxSize: 64 << 20, MaxProposedSize: 4 << 20, GenerationKeyCount: 1 << 15, MaxKeyIndexSize: 64 << 20, MaxLagEventCount: 50_000,
		OldConflictEventCount: 1000, MaxOfferCount: 16, OfferInterval: 25 * time.Millisecond,
		SlowFactor: 1.25, SlowMargin: 60 * time.Millisecond, SlowRoundTrip: 100 * time.Millisecond, SlowWait: 700 * time.Millisecond,
		MaxDemotionCount: 8, TimeoutMargin: 200 * time.Millisecond, TimeoutFactor: 1.25, MaxTimeout: 8 * time.Second,
		Counters: &Counters{},
	}
}

// Counters accumulates over several sequencers. It is not safe for concurrent use.
type Counters struct {
	ConfirmedEventCount uint64
	DroppedEventCount   uint64
	DuplicateEventCount uint64
	// RejectionCount counts plain rejections and entries that joined a queue.
	RejectionCount   uint64
	RefusalCount     uint64 // pushes refused for overload
	OfferCount       uint64
	ReplacementCount uint64
	EvictionCount    uint64
	TurnCount        uint64
	AdoptionCount    uint64
	SupersededCount  uint64
	// LazyEventCount counts the events that were queued without publication, and LatePublicationCount those of them that had one later.
	LazyEventCount, LatePublicationCount uint64

	// highestRevision lets a store's next Sequencer in the same term continue above
	// the revisions that a lagging device may still hold.
	highestRevision uint64
	keys            keyAccount
	missedTurnCount int // of all turnTable.missed
}

// Add adds the exported counts of other to c.
func (c *Counters) Add(other *Counters) {
	c.ConfirmedEventCount += other.ConfirmedEventCount
	c.DroppedEventCount += other.DroppedEventCount
	c.DuplicateEventCount += other.DuplicateEventCount
	c.RejectionCount += other.RejectionCount
	c.RefusalCount += other.RefusalCount
	c.OfferCount += other.OfferCount
	c.ReplacementCount += other.ReplacementCount
	c.EvictionCount += other.EvictionCount
	c.TurnCount += other.TurnCount
	c.AdoptionCount += other.AdoptionCount
	c.SupersededCount += other.SupersededCount
	c.LazyEventCount += other.LazyEventCount
	c.LatePublicationCount += other.LatePublicationCount
}
