package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

// contactTicker serves the connections that have asked for a contact interval. They share its wake-ups.
type contactTicker struct {
	mutex sync.Mutex
	// added holds the connections that the goroutine has yet to take.
	added     []*connection
	isRunning bool
}

func (t *contactTicker) addConnection(added *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.added = append(t.added, added); !t.isRunning {
		t.isRunning = true
		go t.run()
	}
}

// run returns once all its connections have ended.
func (t *contactTicker) run() {
	ticker := time.NewTicker(delivery.ContactTick)
	defer ticker.Stop()
	var connections []*connection
	for isRunning := true; isRunning; {
		<-ticker.C
		connections = slices.DeleteFunc(connections, func(c *connection) bool { return c.isFailed.Load() })
		t.mutex.Lock()
		connections, t.added = append(connections, t.added...), nil
		t.isRunning = len(connections) > 0
		isRunning = t.isRunning
		t.mutex.Unlock()
		now := time.Now()
		for _, c := range connections {
			c.advanceContact(now, false)
		}
	}
}

// setContactInterval takes the interval of a Hello or a ContactInterval. Only the reader calls it.
func (c *connection) setContactInterval(intervalMs uint32) error {
	interval := time.Duration(intervalMs) * time.Millisecond
	if err := wire.ValidateContactInterval(interval); err != nil {
		return err
	}
	c.feed.mutex.Lock()
	c.feed.state.SetContactInterval(time.Now(), c.id, interval)
	c.feed.mutex.Unlock()
	if c.hasBatches = interval >= wire.MinBatchInterval; !c.hasContact {
		c.hasContact = true
		c.gateway.contacts.addConnection(c)
	}
	return nil
}

// recordRequest makes a device with batches live, because it waits for an answer. Only the reader calls it.
func (c *connection) recordRequest() {
	if c.hasBatches {
		c.advanceContact(time.Now(), true)
	}
}

func (c *connection) advanceContact(now time.Time, hasRequest bool) {
	f := c.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if hasRequest {
		f.state.PostponePause(now, c.id)
	}
	f.state.SetHeadAge(c.gateway.getHeadAge(now))
	if cursor, needsBlocks := f.state.AdvanceContact(now, c.id); needsBlocks {
		c.startCatchUp(cursor)
	}
}
