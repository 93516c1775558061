package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wistera/lineal/client"
)

// backlogCommitCount is the number of events in one commit of a backlog.
const backlogCommitCount = 100

func parseEntity(data []byte) (string, error) {
	var payload struct {
		Entity string `json:"entity"`
	}
	err := json.Unmarshal(data, &payload)
	return payload.Entity, err
}

// reduceEntity parses every payload, as an app would, and stores it.
func reduceEntity(transaction client.Transaction, event *client.Event) error {
	entity, err := parseEntity(event.Data)
	transaction.Set(entity, event.Data)
	return err
}

func hashView(store *client.Store) (checksum uint32) {
	store.Query(func(view client.View) {
		for key, value := range view.Scan("") {
			checksum += hashViewEntry(key, value)
		}
	})
	return checksum
}

func compareViews(checksum, expected uint32) error {
	if checksum != expected {
		return fmt.Errorf("view has checksum %08x, expected %08x", checksum, expected)
	}
	return nil
}

func (s *session) newDeviceOptions(storeID, fileName string) client.Options {
	return client.Options{
		StoreID: storeID, Storage: client.SQLite(s.getPath("devices/" + fileName)), Server: client.Server{URLs: s.urls}, Reduce: reduceEntity,
	}
}

func measureGoReader(s *session) error {
	in := s.input
	reader, err := client.NewReader(storeID, client.Server{URLs: s.urls})
	if err != nil {
		return err
	}
	defer reader.Close()
	var actual digest
	return s.reportJob("Go reader", in.eventCount, func() error {
		for message, err := range reader.Stream(s.ctx, client.StreamOptions{}) {
			if err != nil {
				return err
			}
			if message.Kind == client.MessageConfirmed {
				actual.addEvent(&message.Event)
			}
		}
		return nil
	}, func() error { return actual.compareWith(&in.text) }, s.boundBySocket(in.compressedSize, 2), s.boundByCores(in.decompressionTime))
}

// measureGoCatchUp times a new device until Close has made the head durable, and then its next start.
func measureGoCatchUp(s *session) error {
	in, options := s.input, s.newDeviceOptions(storeID, "catch-up.db")
	defer os.RemoveAll(s.getPath("devices"))
	err := s.reportJob("Go catch-up", in.eventCount, func() error {
		store, err := client.Open(options)
		if err != nil {
			return err
		}
		return errors.Join(store.WaitUntilSynced(s.ctx), store.Close())
	}, nil, bound{"reducer", in.jsonTime}, s.boundByDisk(in.viewSize))
	if err != nil {
		return err
	}
	var store *client.Store
	options.StartOffline = true
	return s.reportJob("Go reopen", 0, func() (err error) {
		store, err = client.Open(options)
		return err
	}, func() error {
		return errors.Join(compareViews(hashView(store), in.viewChecksum), store.Close())
	}, bound{"copy", s.boundBySocket(in.viewSize, 1).duration})
}

// hashBacklogView returns the checksum of the view after the backlog.
func (i *input) hashBacklogView() (checksum uint32) {
	view := map[string][]byte{}
	for _, event := range i.backlog {
		view[event.ConflictKeys[0]] = event.Data
	}
	for key, value := range view {
		checksum += hashViewEntry(key, value)
	}
	return checksum
}

// commitResult describes a device that commits single events and then the rest of the
// backlog, and a second one that follows it. The TypeScript benchmark prints the same.
type commitResult struct {
	// CommitMs and VisibleMs are medians, from the call until the event is durable and until the follower has it.
	CommitMs     float64 `json:"commitMs"`
	VisibleMs    float64 `json:"visibleMs"`
	BacklogMs    float64 `json:"backlogMs"`
	ViewChecksum uint32  `json:"viewChecksum"`
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return scaleDuration(time.Millisecond, milliseconds)
}

// countSingleCommits leaves at least half of the backlog for the bulk.
func (i *input) countSingleCommits() int { return min(latencySampleCount, (len(i.backlog)+1)/2) }

func (s *session) reportCommits(platform string, run func() (commitResult, error)) error {
	in := s.input
	var result commitResult
	m, err := s.measureJob(func() (err error) {
		result, err = run()
		return err
	})
	if err = cmp.Or(err, compareViews(result.ViewChecksum, in.hashBacklogView())); err != nil {
		return err
	}
	eventSize := in.backlogSize / len(in.backlog)
	printRow(platform+" commit, p50", 0, measurement{duration: convertMilliseconds(result.CommitMs)}, s.boundByLatency(eventSize, 1, 0))
	printRow(platform+" commit to visible, p50", 0, measurement{duration: convertMilliseconds(result.VisibleMs)}, s.boundByLatency(eventSize, 2, 2))
	m.duration = convertMilliseconds(result.BacklogMs)
	printRow(platform+" backlog to visible", len(in.backlog)-in.countSingleCommits(), m, s.listBacklogBounds(1)...)
	return nil
}

func measureGoCommits(s *session) error {
	defer os.RemoveAll(s.getPath("devices"))
	writer, err := client.Open(s.newDeviceOptions("go", "writer.db"))
	if err != nil {
		return err
	}
	defer writer.Close()
	deliveredSeqs := make(chan uint64, len(s.input.backlog))
	options := s.newDeviceOptions("go", "follower.db")
	options.OnConfirmed = func(records []client.Record) { deliveredSeqs <- records[len(records)-1].Seq }
	follower, err := client.Open(options)
	if err != nil {
		return err
	}
	defer follower.Close()
	if err := errors.Join(writer.WaitUntilSynced(s.ctx), follower.WaitUntilSynced(s.ctx)); err != nil {
		return err
	}
	return s.reportCommits("Go", func() (commitResult, error) {
		result, err := commitBacklog(s, writer, deliveredSeqs)
		result.ViewChecksum = hashView(follower)
		return result, err
	})
}

func commitBacklog(s *session, writer *client.Store, deliveredSeqs <-chan uint64) (result commitResult, err error) {
	events := make([]client.Event, len(s.input.backlog))
	for index, event := range s.input.backlog {
		events[index] = client.Event{Type: event.Type, Data: event.Data, ConflictKeys: event.ConflictKeys}
	}
	var deliveredSeq uint64
	waitForDelivery := func(seq int) error {
		for deliveredSeq < uint64(seq) {
			select {
			case deliveredSeq = <-deliveredSeqs:
			case <-s.ctx.Done():
				return s.ctx.Err()
			}
		}
		return nil
	}
	commitDurations := make([]time.Duration, s.input.countSingleCommits())
	visibleDuration, err := measureMedian(len(commitDurations), func(index int) error {
		startTime := time.Now()
		if _, err := writer.Commit(events[index]); err != nil {
			return err
		}
		commitDurations[index] = time.Since(startTime)
		return waitForDelivery(index + 1)
	})
	startTime := time.Now()
	for batch := range slices.Chunk(events[len(commitDurations):], backlogCommitCount) {
		if err == nil {
			_, err = writer.CommitAll(batch)
		}
	}
	if err == nil {
		err = waitForDelivery(len(events))
	}
	return commitResult{
		CommitMs: 1000 * findMedian(commitDurations).Seconds(), VisibleMs: 1000 * visibleDuration.Seconds(), BacklogMs: 1000 * time.Since(startTime).Seconds(),
	}, err
}
