package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/wistera/lineal/client"
)

// deviceVariable holds the deviceConfig of a child process. A device is a
// process of its own, so that it can be killed.
const deviceVariable = "LINEAL_AUDIT_DEVICE"

type deviceConfig struct {
	StoreID, ClientID, Path string
	URLs                    []string
	Seed                    uint64
	StreamCursor            string
	// CommitDuration is how long the device commits. If it is 0, the device waits
	// for all outcomes and for the event FinalSeq instead.
	CommitDuration time.Duration
	FinalSeq       uint64
	Profile        deviceProfile
	// Credentials is nil without TLS and tokens.
	Credentials   *credentials
	Rights        map[string]any
	TokenLifetime time.Duration
	SDKDirectory  string
}

// device writes each record to the standard output at once.
type device struct {
	deviceConfig
	store *client.Store
	mutex sync.Mutex
	// isDropRecorded is used only while the store is locked.
	isDropRecorded map[string]bool
}

func runDeviceIfRequested() {
	config := os.Getenv(deviceVariable)
	if config == "" {
		return
	}
	d := device{isDropRecorded: map[string]bool{}}
	if err := json.Unmarshal([]byte(config), &d.deviceConfig); err != nil {
		log.Fatal(err)
	}
	if err := d.run(); err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

func (d *device) writeRecord(record record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record.Time = time.Now()
	if err := json.NewEncoder(os.Stdout).Encode(record); err != nil {
		log.Fatal(err)
	}
}

func (d *device) run() (err error) {
	random := rand.New(rand.NewPCG(d.Seed, 0))
	minSnapshotBacklog := -1
	if d.Profile == profileSnapshot {
		minSnapshotBacklog = snapshotEventCount
	}
	// The checker needs the position at which OnConfirmed resumes, before its first call has changed that.
	opened := make(chan struct{})
	server := client.Server{URLs: d.URLs, Dial: d.dialNode}
	if d.Credentials != nil {
		server.TLSConfig = d.Credentials.buildTLSConfig()
		server.Token = func(context.Context) (string, error) { return d.Credentials.signToken(d.TokenLifetime, d.Rights), nil }
	}
	var topics *client.Topics
	if d.Profile == profileLimited {
		topics = d.Profile.drawTopics(random)
	}
	d.store, err = client.Open(client.Options{
		Topics:  topics,
		StoreID: d.StoreID, ClientID: d.ClientID, Storage: client.SQLite(d.Path), Server: server,
		MinSnapshotBacklog: minSnapshotBacklog, StartOffline: true, RetainedSize: pickOne(random, []int{0, 0, -1, 2000}),
		Reduce: reduceEvent, Rebase: d.rebaseEvent,
		OnConfirmed: func(records []client.Record) {
			<-opened
			for _, confirmed := range records {
				d.writeRecord(record{Kind: kindDelivery, Event: summarizeEvent(&confirmed.Event)})
			}
		},
		OnOutcome: func(outcome client.Outcome) {
			d.writeRecord(record{Kind: kindOutcome, Result: string(outcome.Kind), Event: summarizeEvent(&outcome.Event), Text: outcome.Reason})
		},
	})
	if err != nil {
		return err
	}
	d.writeView()
	close(opened)
	go d.writeStatusChanges()
	d.store.GoOnline()
	if d.CommitDuration == 0 {
		err = d.drain()
	} else {
		err = d.commitAndStream(random)
	}
	d.writeView()
	return errors.Join(err, d.store.Close())
}

func (d *device) writeView() {
	if d.Profile.hasTopics() {
		d.writeFilteredView()
		return
	}
	callbackLag := d.store.Status().CallbackLag
	d.store.QueryConfirmed(func(view client.View, at client.Cursor) {
		d.writeRecord(record{Kind: kindView, Seq: at.Seq, CallbackLag: callbackLag, Text: readDigests(view)[wholeStore]})
	})
}

func (d *device) drain() error {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	if err := d.store.WaitUntilSynced(ctx); err != nil {
		return errors.Join(err, d.store.Status().LastError)
	}
	for status := range d.store.Changes(ctx) {
		if status.Cursor.Seq >= d.FinalSeq && status.CallbackLag == 0 && !status.IsChangingTopics {
			break
		}
	}
	return errors.Join(d.readStream(ctx, false), ctx.Err())
}

func (d *device) commitAndStream(random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(context.Background(), d.CommitDuration)
	defer cancel()
	streamResult := make(chan error, 1)
	go func() { streamResult <- d.followStream(ctx, rand.New(rand.NewPCG(d.Seed, 1))) }()
	for ctx.Err() == nil {
		commit := d.planCommit(random)
		receipts, err := d.commitEvents(commit)
		if errors.Is(err, client.ErrNotSubscribed) && d.Profile.hasTopics() {
			sleep(ctx, commit.Delay)
			continue
		} else if err != nil {
			return err
		}
		for index, event := range commit.Events {
			event.ClientID, event.ID = d.ClientID, receipts[index].ID
			d.writeRecord(record{Kind: kindCommit, Event: summarizeEvent(new(event.ToLogEvent()))})
		}
		sleep(ctx, commit.Delay)
	}
	if status := d.store.Status(); status.State == client.StateStopped {
		return status.LastError
	}
	return <-streamResult
}

// followStream resumes from its cursor again and again, by streams and by pages.
func (d *device) followStream(ctx context.Context, random *rand.Rand) error {
	for ; ctx.Err() == nil; sleep(ctx, drawDuration(random, 100*time.Millisecond)) {
		readContext, cancel := context.WithTimeout(ctx, drawDuration(random, time.Second))
		var err error
		if mode := random.IntN(4); mode < 2 {
			err = d.readStream(readContext, mode == 0)
		} else {
			var page client.Page
			page, err = d.store.ReadPage(readContext, client.PageOptions{After: d.StreamCursor, IncludePending: true, Limit: 1 + random.IntN(40)})
			for _, message := range page.Messages {
				d.writeMessage(message)
			}
		}
		cancel()
		if errors.Is(err, client.ErrHistoryMismatch) || errors.Is(err, client.ErrInvalid) { // other errors are temporary
			return err
		}
	}
	return nil
}

func (d *device) readStream(ctx context.Context, isLive bool) error {
	for message, err := range d.store.Stream(ctx, client.StreamOptions{After: d.StreamCursor, IncludePending: true, IsLive: isLive}) {
		if err != nil {
			return err
		}
		d.writeMessage(message)
	}
	return nil
}

func (d *device) writeMessage(message client.Message) {
	d.StreamCursor = message.Cursor
	d.writeRecord(record{Kind: kindMessage, Result: string(message.Kind), Event: summarizeEvent(&message.Event), EventIDs: message.EventIDs, Text: message.Cursor})
}

func readDigests(view client.View) scopeDigests {
	digests := scopeDigests{}
	for scope, digest := range view.Scan("") {
		digests[scope] = string(digest)
	}
	return digests
}

func reduceEvent(transaction client.Transaction, event *client.Event) error {
	digests := readDigests(transaction)
	digests.applyEvent(summarizeEvent(new(event.ToLogEvent())))
	for scope, digest := range digests {
		transaction.Set(scope, []byte(digest))
	}
	return nil
}

func formatDropReason(stamp string) string { return "rejected stamp " + stamp }

func (d *device) rebaseEvent(view client.View, event *client.Event) client.Decision {
	digests, replacement := readDigests(view), *event
	stamp := digests.computeStamp(formatScope(event.ConflictKeys))
	switch {
	case event.Type == typePlain:
		return client.Keep()
	case event.Type == typeFailing:
		panic("the rebase function fails on this type")
	case event.Type == typeConditional && isRejectedStamp(stamp):
		if key := event.ID + stamp; !d.isDropRecorded[key] {
			d.isDropRecorded[key] = true
			d.writeRecord(record{Kind: kindDrop, Event: summarizeEvent(new(event.ToLogEvent())), Text: stamp})
		}
		return client.Drop(formatDropReason(stamp))
	case event.Type == typeWidening && isRejectedStamp(stamp):
		replacement.ConflictKeys, stamp = nil, digests.computeStamp(wholeStore)
	}
	return client.Replace(replaceStamp(replacement, stamp))
}
