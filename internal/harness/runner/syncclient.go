package runner

import (
	"fmt"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/device/instrument"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/lean"
	"github.com/wistera/lineal/internal/harness/workload"
)

// syncClient is a device's copy of its store: an SDK instance or a lean device.
type syncClient interface {
	query(query func(syncstate.View))
	commit(event client.LogEvent) (id string, err error)
	// isBusy reports that a loop must leave query and commit to a goroutine.
	isBusy() bool
	goOnline()
	getProgress() (isLive bool, pendingCount int)
	// getURL returns "" without a connection.
	getURL() string
	describeStatus() string
	close()
}

// usesSDK reports whether a device of store is an SDK instance. A lean one has no streams and installs no snapshot.
func (c *Config) usesSDK(store *workload.Store, device *workload.Device) bool {
	stream := store.NewStream("sdk", device.Index)
	return stream.Draw() < c.SDKShare || store.Group.IsFiltered(device.Index) || hasReader(store, device.Index) || (c.HasSnapshots && len(device.OfflinePeriods) > 0)
}

const statusFormat = "state %s, node %s, seq %d, %d pending, last error: %v"

type sdkClient struct{ *client.Store }

func (d *device) openSDK() (syncClient, error) {
	options := client.Options{
		StoreID: d.store.ID, ClientID: d.ID, Storage: client.InMemory(), Server: d.store.endpoint.newServer(d.store.ID, d.ID, d.link),
		OnConfirmed: d.recordDeliveries, OnOutcome: d.recordOutcome,
		Start: &client.Snapshot{Cursor: d.store.cursors[d.StartSeq]}, StartOffline: d.StartsOffline,
		ContactInterval: d.store.config.ContactInterval, RecoverySize: -1, IsViewShared: true,
	}
	instrument.ShareEvents(&options, d.app.Reduce, d.app.Rebase, d.store.decodeCache)
	instrument.SetLastURL(&options, d.getLastURL())
	instrument.ObserveView(&options, d.recordSnapshot)
	if !hasReader(d.store.Store.Store, d.Index) {
		options.RetainedSize = -1
	}
	store, err := client.Open(options)
	if err != nil {
		return nil, fmt.Errorf("open %v: %w", d, err)
	}
	return sdkClient{store}, nil
}

func (c sdkClient) query(query func(syncstate.View)) { c.Query(query) }

func (c sdkClient) commit(event client.LogEvent) (string, error) {
	receipt, err := c.Commit(client.ToEvent(event))
	if err != nil {
		return "", err
	}
	return receipt.ID, nil
}

func (c sdkClient) getURL() string { return c.Status().URL }

func (c sdkClient) isBusy() bool { return true }

func (c sdkClient) goOnline() {
	c.GoOnline()
	c.NotifyNetworkAvailable()
}

func (c sdkClient) getProgress() (isLive bool, pendingCount int) {
	status := c.Status()
	return status.State == client.StateLive, status.PendingCount
}

func (c sdkClient) describeStatus() string {
	status := c.Status()
	return fmt.Sprintf(statusFormat, status.State, status.URL, status.Cursor.Seq, status.PendingCount, status.LastError)
}

func (c sdkClient) close() { _ = c.Close() } // In-memory storage has nothing to save.

type leanClient struct{ *lean.Device }

func (d *device) openLean() syncClient {
	d.app.ListReplays()
	server := d.store.endpoint.newServer(d.store.ID, d.ID, d.link)
	return leanClient{lean.Open(lean.Config{
		StoreID: d.store.ID, ClientID: d.ID, URLs: server.URLs, LastURL: d.getLastURL(), GetToken: server.Token, TLSConfig: server.TLSConfig, Link: d.link, Loop: d.link.Loop(),
		Start: d.store.cursors[d.StartSeq], StartsOffline: d.StartsOffline, Reduce: d.app.Reduce, Rebase: d.app.Rebase, DecodeCache: d.store.decodeCache,
		OnConfirmed: d.recordDeliveries, OnOutcome: d.recordOutcome, ContactInterval: d.store.config.ContactInterval,
	})}
}

func (c leanClient) query(query func(syncstate.View))             { c.Query(query) }
func (c leanClient) commit(event client.LogEvent) (string, error) { return c.Commit(event), nil }
func (c leanClient) isBusy() bool                                 { return c.IsBusy() }
func (c leanClient) goOnline()                                    { c.GoOnline() }
func (c leanClient) getURL() string                               { return c.Status().URL }
func (c leanClient) close()                                       { c.Close() }

func (c leanClient) getProgress() (isLive bool, pendingCount int) {
	status := c.Status()
	return status.IsLive, status.PendingCount
}

func (c leanClient) describeStatus() string {
	status, state := c.Status(), "lean and not live"
	if status.IsLive {
		state = "lean and live"
	}
	return fmt.Sprintf(statusFormat, state, status.URL, status.Cursor.Seq, status.PendingCount, status.LastError)
}
