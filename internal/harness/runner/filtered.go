package runner

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/device/instrument"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/server/auth"
)

// filteredClient is an SDK instance that follows some jobs, with a token for only those.
type filteredClient struct {
	sdkClient
	device *device
	names  []string
	// reducedSeq is the last confirmed event of the view.
	reducedSeq atomic.Uint64
}

func (c *Config) checkFilteredDevices(source *workload.Store) error {
	if source.Group.FilteredDeviceCount > 0 && (c.ConflictScope != app.KeyScope || source.PreloadCount > 0 || c.HasSnapshots) {
		return fmt.Errorf("group %q has filtered devices, which need --conflict-scope keys, and exclude a preload and --snapshots", source.Group.Name)
	}
	return nil
}

func (d *device) openFiltered() (*filteredClient, error) {
	c := &filteredClient{device: d}
	for _, job := range d.store.Group.ListFollowedJobs(d.Index) {
		c.names = append(c.names, d.store.GetJobTopic(job))
	}
	rule := auth.Rule{Right: auth.Topics, Store: d.store.ID, EventTypes: auth.EventTypes{Prefixes: []string{""}}, TopicLimit: auth.TopicLimit{TopicNames: c.names}}
	options := client.Options{
		StoreID: d.store.ID, ClientID: d.ID, Storage: client.InMemory(), Server: d.store.endpoint.newServer(d.store.ID, d.ID, d.link),
		Topics: &client.Topics{Names: c.names}, OnConfirmed: c.recordDeliveries, OnOutcome: d.recordOutcome,
		ContactInterval: d.store.config.ContactInterval, RecoverySize: -1,
	}
	options.Server.Token = d.store.endpoint.newTokenSource(auth.Permissions{Rules: []auth.Rule{rule}, ClientIDs: []string{d.ID}})
	d.app.UsePrivateView()
	instrument.ShareEvents(&options, c.reduce, d.app.Rebase, nil)
	instrument.SetLastURL(&options, d.getLastURL())
	var err error
	if c.Store, err = client.Open(options); err != nil {
		return nil, fmt.Errorf("open %v: %w", d, err)
	}
	c.recordView(0)
	return c, nil
}

func (c *filteredClient) reduce(transaction syncstate.Transaction, event *client.LogEvent) error {
	if event.Seq != 0 {
		c.reducedSeq.Store(event.Seq)
	}
	return c.device.app.Reduce(transaction, event)
}

func (c *filteredClient) recordView(now time.Duration) {
	c.QueryConfirmed(func(view client.View, at client.Cursor) {
		if at.Seq > 0 {
			c.device.actor.RecordExcerpt(now, nil, at.Seq)
		}
		c.device.actor.RecordView(now, at.Seq, &history.Subscription{Names: c.names}, view)
	})
}

func (c *filteredClient) recordDeliveries(records []client.Record) {
	d, now := c.device, c.device.store.clock.Now()
	d.actor.RecordExcerpt(now, records, records[len(records)-1].Seq)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range records {
		d.addLatencies(now, records[index:index+1], d.store.timeline.findEvent(now, &records[index]))
	}
	d.deliveredSeq, d.deliveryCount = records[len(records)-1].Seq, d.deliveryCount+int64(len(records))
}

// followCursor moves the device's deliveredSeq over the events that it has skipped.
func (c *filteredClient) followCursor() {
	d, cursorSeq := c.device, c.Status().Cursor.Seq
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if c.reducedSeq.Load() <= d.deliveredSeq {
		d.deliveredSeq = max(d.deliveredSeq, cursorSeq)
	}
}

func (c *filteredClient) addTraffic(filtered *report.Filtered, sign int64) {
	filtered.DownloadBytes += sign * c.device.link.GetByteCount(link.Down)
	filtered.UploadBytes += sign * c.device.link.GetByteCount(link.Up)
	filtered.DeliveryCount += sign * c.device.getDeliveryCount()
}

// findEvent is addDelivery for one event of a filtered device, which may be its first receiver.
func (t *timeline) findEvent(now time.Duration, record *client.Record) timedEvents {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if startSeq := t.preloadCount + t.releasedCount + 1; record.Seq < startSeq+uint64(len(t.confirmed)) {
		return timedEvents{startSeq, t.confirmed}
	}
	event := t.unconfirmed[getPayloadKey(record.Data)]
	event.confirmedTime = now
	return timedEvents{record.Seq, []timedEvent{event}}
}
