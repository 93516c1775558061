package node

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// readProbeInterval is below the half second for which the health monitor keeps a sample.
	readProbeInterval = 250 * time.Millisecond
	// readProbeSize is also the alignment that a direct read needs, and that Go gives a buffer of this size.
	readProbeSize = 4096
)

// readProbe times uncached reads of the database's tables. Unlike the node's own reads, these
// depend on neither its load nor its caches, so nodes can compare them, and they go on after an eviction.
type readProbe struct {
	*environment

	mutex sync.Mutex
	// startTime is zero unless a read is running.
	startTime    time.Time
	lastDuration time.Duration
}

func (p *readProbe) probeTables() {
	var names []string
	for buffer := make([]byte, readProbeSize); p.sleep(readProbeInterval); {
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
func (p *readProbe) listTables() []string {
	names, _ := p.config.FileSystem.List(p.config.FileSystem.PathJoin(p.config.DataDirectory, databaseName))
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != ".sst" })
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (p *readProbe) readTable(name string, buffer []byte) (isRead bool) {
	file, err := p.config.FileSystem.Open(p.config.FileSystem.PathJoin(p.config.DataDirectory, databaseName, name))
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

// takeDelay implements health.Config.TakeReadDelay.
func (p *readProbe) takeDelay() (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delay, p.lastDuration = p.lastDuration, 0; !p.startTime.IsZero() {
		delay = max(delay, time.Since(p.startTime))
	}
	return delay
}
