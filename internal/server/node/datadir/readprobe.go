package datadir

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

const (
	// readProbeInterval is below the half second for which the health monitor keeps a sample.
	readProbeInterval = 250 * time.Millisecond
	// readProbeSize is also the alignment that a direct read needs, and that Go gives a buffer of this size.
	readProbeSize = 4096
)

// ReadProbe times uncached reads of the database's tables. Unlike the node's own reads, these
// depend on neither its load nor its caches, so nodes can compare them, and they go on after an eviction.
type ReadProbe struct {
	env       *nodeenv.Environment
	directory Directory

	mutex sync.Mutex
	// startTime is zero unless a read is running.
	startTime    time.Time
	lastDuration time.Duration
}

func NewReadProbe(env *nodeenv.Environment, directory Directory) *ReadProbe {
	return &ReadProbe{env: env, directory: directory}
}

// ProbeTables runs until the node stops.
func (p *ReadProbe) ProbeTables() {
	var names []string
	for buffer := make([]byte, readProbeSize); p.env.Sleep(readProbeInterval); {
		if len(names) == 0 {
			names = p.listTables()
		}
		// A compaction may have deleted the table.
		for isRead := false; !isRead && len(names) > 0; names = names[1:] {
			isRead = p.readTable(names[0], buffer)
		}
	}
}

// listTables returns names in random order. Like readTable, it leaves errors to the database's own reads.
func (p *ReadProbe) listTables() []string {
	names, _ := p.directory.files.List(p.directory.getPath(databaseName))
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != ".sst" })
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (p *ReadProbe) readTable(name string, buffer []byte) (isRead bool) {
	file, err := p.directory.files.Open(p.directory.files.PathJoin(p.directory.path, databaseName, name))
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false
	}
	bypassPageCache(file.Fd())
	p.mutex.Lock()
	p.startTime = time.Now()
	p.mutex.Unlock()
	_, _ = file.ReadAt(buffer, rand.Int64N(max(info.Size()/readProbeSize, 1))*readProbeSize)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastDuration, p.startTime = time.Since(p.startTime), time.Time{}
	return true
}

// TakeDelay implements health.Config.TakeReadDelay.
func (p *ReadProbe) TakeDelay() (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delay, p.lastDuration = p.lastDuration, 0; !p.startTime.IsZero() {
		delay = max(delay, time.Since(p.startTime))
	}
	return delay
}
