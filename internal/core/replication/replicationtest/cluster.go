// Package replicationtest runs Hosts on a simulated clock, network and disks, for
// the tests of replication and placement. It is single-threaded, and a seed
// reproduces a run. The safety checks in workload.go run throughout.
package replicationtest

import (
	"container/heap"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

// Extension is logic that runs beside a node's Host.
type Extension interface {
	// HandleOutput follows every Flush of the Host.
	HandleOutput(now time.Time, output *replication.Output)
}

// Options configures a Cluster.
type Options struct {
	Seed   uint64
	Tuning replication.Tuning
	// ListInitialGroups returns the groups that NewCluster creates on a node.
	ListInitialGroups func(nodeID uint64) []replication.Group
	// CreateExtension, if set, is called on every start of a node.
	CreateExtension func(node *Node) Extension
}

// Cluster is a set of simulated nodes.
type Cluster struct {
	Random *rand.Rand
	// Nodes holds the node with ID i at index i-1.
	Nodes []*Node
	// LossRate and DuplicateRate are probabilities per envelope. MaxDelay above the default reorders envelopes.
	LossRate, DuplicateRate float64
	MaxDelay                time.Duration
	// ReadRate is the probability that a write is followed by a read.
	ReadRate float64
	// PayloadSize is the number of random bytes in the data of each event.
	PayloadSize int
	// IgnoresHistory switches the safety checks off, for faults beyond the fault model.
	IgnoresHistory bool
	// IgnoresSenderRoutes delivers the envelopes of every machine of a node, whichever of them the receiver reaches.
	IgnoresSenderRoutes bool
	// EnvelopeCount, ByteCount and TraceHash summarize all envelopes that were sent.
	EnvelopeCount, ByteCount, TraceHash uint64

	t          testing.TB
	options    Options
	now        time.Duration
	events     eventQueue
	eventCount uint64
	cutLinks   map[[2]uint64]bool
	histories  map[uint64]*history
	// duplicates holds the machines that share their ID with one in Nodes.
	duplicates []*Node
	// routes holds, by sender and receiver, the machine that gets the envelopes instead of the one in Nodes.
	routes map[[2]uint64]*Node
}

// Node is one simulated machine.
type Node struct {
	ID uint64
	// Host is nil while the node is stopped.
	Host      *replication.Host
	Extension Extension
	Engine    *kv.Memory
	DB        *storage.DB
	// Watermarks outlives Engine, but only StoreWatermarks updates it.
	Watermarks replication.Watermarks
	// SendDelay is added to the transit time of each envelope from the node.
	SendDelay time.Duration
	// ReceiveRate, if not 0, limits the bytes per second of each connection to the node.
	ReceiveRate int
	// ReceivedSize counts the bytes that were sent to the node at a limited rate.
	ReceivedSize int
	// SyncDelay is the mean duration of a synced write.
	SyncDelay time.Duration
	// LoadDelay is added to the mean duration of the next task of a load worker.
	LoadDelay time.Duration
	// ClockOffset is added to the time that the node sees.
	ClockOffset time.Duration

	cluster     *Cluster
	disk        *replication.Disk
	idleTimes   map[connectionKey]time.Duration
	flushTime   time.Duration
	pauseEnd    time.Duration
	leaderships map[uint64]*leadership
	reads       map[uint64]uint64
}

type event struct {
	time  time.Duration
	order uint64
	run   func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].order < q[j].order)
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// NewCluster initializes and starts nodeCount nodes.
func NewCluster(t testing.TB, nodeCount int, options Options) *Cluster {
	c := &Cluster{
		Random: rand.New(rand.NewPCG(options.Seed, 0)), ReadRate: 0.25, t: t, options: options,
		cutLinks: map[[2]uint64]bool{}, histories: map[uint64]*history{}, routes: map[[2]uint64]*Node{},
	}
	for range nodeCount {
		n := c.AddNode()
		db, err := storage.Open(n.Engine, storage.Options{})
		require.NoError(t, err)
		require.NoError(t, replication.NewDisk(db).CreateInitialReplicas(n.ID, options.ListInitialGroups(n.ID)))
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	return c
}

// AddNode adds a stopped node with an empty disk.
func (c *Cluster) AddNode() *Node {
	node := c.createNode(uint64(len(c.Nodes) + 1))
	c.Nodes = append(c.Nodes, node)
	return node
}

func (c *Cluster) createNode(nodeID uint64) *Node {
	return &Node{ID: nodeID, Engine: kv.NewMemory(), SyncDelay: 2 * time.Millisecond, cluster: c, idleTimes: map[connectionKey]time.Duration{}}
}

// GetNode returns the node with nodeID.
func (c *Cluster) GetNode(nodeID uint64) *Node { return c.Nodes[nodeID-1] }

// Elapsed returns the simulated time since the start.
func (c *Cluster) Elapsed() time.Duration { return c.now }

// Schedule runs a function after delay.
func (c *Cluster) Schedule(delay time.Duration, run func()) {
	c.eventCount++
	heap.Push(&c.events, event{c.now + delay, c.eventCount, run})
}

// Run advances the simulation by duration.
func (c *Cluster) Run(duration time.Duration) {
	end := c.now + duration
	for len(c.events) > 0 && c.events[0].time <= end {
		next := heap.Pop(&c.events).(event)
		c.now = next.time
		next.run()
	}
	c.now = end
}

// RunUntil advances the simulation until check returns nil, and returns the time that took.
func (c *Cluster) RunUntil(timeout time.Duration, check func() error) time.Duration {
	c.t.Helper()
	start := c.now
	for err := check(); err != nil; err = check() {
		if c.now-start >= timeout {
			c.t.Fatalf("condition not met after %v, at %v: %v", timeout, c.now, err)
		}
		c.Run(max(5*time.Millisecond, (c.now-start)/20))
	}
	return c.now - start
}

// DrawDuration returns a random duration up to limit.
func (c *Cluster) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.Random.Int64N(int64(limit) + 1))
}

// CutLink discards the envelopes from one node to another.
func (c *Cluster) CutLink(from, to uint64) { c.cutLinks[[2]uint64{from, to}] = true }

// Isolate discards the envelopes from a node, to it, or both.
func (c *Cluster) Isolate(nodeID uint64, cutsOutbound, cutsInbound bool) {
	for _, other := range c.Nodes {
		if cutsOutbound {
			c.CutLink(nodeID, other.ID)
		}
		if cutsInbound {
			c.CutLink(other.ID, nodeID)
		}
	}
}

// HealLinks restores all links.
func (c *Cluster) HealLinks() { clear(c.cutLinks) }

func (c *Cluster) sendEnvelope(sender *Node, envelope replication.Envelope) {
	from := sender.ID
	c.EnvelopeCount++
	c.ByteCount += uint64(len(envelope.Data))
	c.TraceHash = xxh3.HashSeed(envelope.Data, c.TraceHash+uint64(c.now))
	isRouted := c.IgnoresSenderRoutes || c.findMachine(envelope.To, from) == sender
	if !isRouted || c.cutLinks[[2]uint64{from, envelope.To}] || c.Random.Float64() < c.LossRate {
		return
	}
	transferDelay := c.GetNode(envelope.To).reserveConnection(from, envelope)
	for isCopy := true; isCopy; isCopy = c.Random.Float64() < c.DuplicateRate {
		c.Schedule(transferDelay+500*time.Microsecond+sender.SendDelay+c.DrawDuration(c.MaxDelay), func() {
			receiver := c.findMachine(from, envelope.To)
			receiver.schedule(0, func() { receiver.receiveEnvelope(from, envelope.Data) })
		})
	}
}

func (n *Node) receiveEnvelope(from uint64, data []byte) {
	require.NoError(n.cluster.t, n.Host.Receive(n.Now(), from, data))
}

// Now returns the time on the node's clock.
func (n *Node) Now() time.Time { return time.Unix(1_800_000_000, 0).Add(n.cluster.now + n.ClockOffset) }

// Start starts a stopped node on n.Engine.
func (n *Node) Start() {
	c := n.cluster
	var err error
	n.DB, err = storage.Open(n.Engine, storage.Options{ChunkSize: 1 << 10})
	require.NoError(c.t, err)
	n.disk = replication.NewDisk(n.DB)
	stored, err := n.disk.Load()
	require.NoError(c.t, err)
	config := replication.Config{NodeID: n.ID, Seed: c.Random.Uint64(), Tuning: c.options.Tuning, Watermarks: n.Watermarks}
	n.Host, err = replication.NewHost(n.Now(), config, stored)
	require.NoError(c.t, err)
	n.leaderships, n.reads, n.pauseEnd, n.flushTime = map[uint64]*leadership{}, map[uint64]uint64{}, 0, -1
	if c.options.CreateExtension != nil {
		n.Extension = c.options.CreateExtension(n)
	}
	n.Wake()
}

// StoreWatermarks updates Node.Watermarks on the running nodes.
func (c *Cluster) StoreWatermarks() {
	for _, n := range c.Nodes {
		if n.Host == nil {
			continue
		}
		if current := n.Host.CollectWatermarks(); current != nil {
			n.Watermarks = *current
		}
	}
}

// Crash stops the node and discards a random suffix of its unsynced writes.
// If closesConnections, its peers notice at once, as after SIGKILL.
func (n *Node) Crash(closesConnections bool) {
	n.Host, n.Extension = nil, nil
	n.Engine = n.Engine.Crash(n.cluster.Random.IntN(n.Engine.UnsyncedWriteCount() + 1))
	for _, other := range n.cluster.Nodes {
		if closesConnections {
			other.schedule(n.cluster.DrawDuration(time.Millisecond), func() { other.Host.ReportPeerClosed(other.Now(), n.ID) })
		}
	}
}

// Pause delays everything that the node does by duration.
func (n *Node) Pause(duration time.Duration) { n.pauseEnd = n.cluster.now + duration }

// schedule gives the Host an input after delay, unless the node stops before.
func (n *Node) schedule(delay time.Duration, run func()) {
	n.scheduleTimer(delay, func() {
		run()
		n.Wake()
	})
}

func (n *Node) scheduleTimer(delay time.Duration, run func()) {
	host := n.Host
	n.cluster.Schedule(delay, func() {
		switch {
		case host == nil || n.Host != host:
		case n.cluster.now < n.pauseEnd:
			n.scheduleTimer(n.pauseEnd-n.cluster.now, run)
		default:
			run()
		}
	})
}

// Wake schedules a Flush. It must follow a direct call of the Host.
func (n *Node) Wake() { n.scheduleFlush(50 * time.Microsecond) }

func (n *Node) scheduleFlush(delay time.Duration) {
	flushTime := n.cluster.now + delay
	if n.flushTime >= 0 && n.flushTime <= flushTime {
		return
	}
	n.flushTime = flushTime
	n.scheduleTimer(delay, func() {
		if n.flushTime == flushTime {
			n.flush()
		}
	})
}

func (n *Node) flush() {
	c := n.cluster
	n.flushTime = -1
	output := n.Host.Flush(n.Now())
	for _, envelope := range output.Envelopes {
		c.sendEnvelope(n, envelope)
	}
	for _, task := range output.Tasks {
		delay := 200 * time.Microsecond
		if task.ShouldSync {
			delay = n.SyncDelay
		} else if task.Worker >= replication.FirstLoadWorker {
			delay, n.LoadDelay = delay+n.LoadDelay, 0
		}
		n.scheduleTimer(delay/2+c.DrawDuration(delay), func() {
			n.disk.Run(task)
			n.schedule(c.DrawDuration(100*time.Microsecond), func() { n.completeTask(task) })
		})
	}
	n.checkOutput(&output)
	if n.Extension != nil {
		n.Extension.HandleOutput(n.Now(), &output)
	}
	n.scheduleFlush(max(n.Host.Deadline().Sub(n.Now()), time.Microsecond))
}

func (n *Node) completeTask(task *replication.Task) {
	require.NoError(n.cluster.t, n.Host.Complete(n.Now(), task))
}
