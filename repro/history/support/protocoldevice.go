package main

// A device that follows docs/protocol.md without an SDK. It makes the choices that the protocol permits and the SDKs omit.

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wistera/lineal/client"
)

// overlayView holds changes to a view. A nil value is a deletion.
type overlayView struct {
	base    viewReader
	changes map[string][]byte
}

func createOverlay(base viewReader) *overlayView { return &overlayView{base, map[string][]byte{}} }

func (v *overlayView) Get(key string) ([]byte, bool) {
	if value, isChanged := v.changes[key]; isChanged || v.base == nil {
		return value, value != nil
	}
	return v.base.Get(key)
}
func (v *overlayView) Set(key string, value []byte)          { v.changes[key] = value }
func (v *overlayView) Delete(key string)                     { v.changes[key] = nil }
func (v *overlayView) GetSeq() uint64                        { panic("the reducer does not call GetSeq") }
func (v *overlayView) Scan(string) iter.Seq2[string, []byte] { panic("the reducer does not scan") }

var reduceProtocolEvent = createReducer(1)

func (v *overlayView) applyEvents(events ...*client.LogEvent) {
	for _, event := range events {
		if len(event.Data) > 0 {
			_ = reduceProtocolEvent(v, new(client.ToEvent(*event)))
		}
	}
}

// pendingGroup is one event or an atomic group, without an outcome.
type pendingGroup struct {
	originals      []client.LogEvent
	commitTime     int64
	randomClientID string
	// dropDigests holds the scope digest of each replay that has dropped the first event.
	dropDigests []uint32
	// versions is nil unless the open chain has the group, from chainIndex.
	versions   []*client.LogEvent
	chainIndex uint64
	// acknowledgedHash is that of the first version, once an Acknowledgement has covered it.
	acknowledgedHash uint32
}

func (g *pendingGroup) containsRecord(clientID string, record *client.LogEvent) bool {
	return (record.ClientID == clientID || g.randomClientID != "") && slices.ContainsFunc(g.originals, func(event client.LogEvent) bool { return event.ID == record.ID })
}

// replayOn returns the versions of g, and applies them to view.
func (g *pendingGroup) replayOn(view *overlayView, clientID string) (versions []*client.LogEvent) {
	attempt := createOverlay(view)
	for _, event := range g.originals {
		event.ClientID = clientID
		payload, digest := parsePayload(event.Data), getScopeDigest(attempt, event.ConflictKeys)
		if payload.Operation == "compare" && digest%3 == 0 {
			g.dropDigests = append(slices.Clip(g.dropDigests), digest)
			versions = nil
			for _, dropped := range g.originals {
				versions = append(versions, &client.LogEvent{ClientID: clientID, ID: dropped.ID, ConflictKeys: dropped.ConflictKeys})
			}
			return versions
		}
		if payload.Operation == "rekey" && digest != 0 {
			event.ConflictKeys = [][]string{event.ConflictKeys, {}, {fmt.Sprint("k", digest/4%5)}, {"k0", "k1"}}[digest%4]
		}
		if payload.Operation != "plain" {
			event = stampEvent(attempt, event)
		}
		attempt.applyEvents(&event)
		versions = append(versions, &event)
	}
	view.applyEvents(versions...)
	return versions
}

func (g *pendingGroup) encodeVersions(isIndependent bool) (messages []encodedMessage) {
	for offset, version := range g.versions {
		index := g.chainIndex + uint64(offset)
		if offset < len(g.versions)-1 {
			index |= 1 << 63
		}
		message := encodedMessage{}.addNumber(1, index).addBytes(2, encodeRecords(*version)).addFlag(4, isIndependent).addBytes(6, []byte(g.randomClientID))
		if keys := g.originals[offset].ConflictKeys; (keys == nil) != (version.ConflictKeys == nil) || !slices.Equal(keys, version.ConflictKeys) {
			scope := encodedMessage{}.addFlag(1, keys != nil)
			for _, key := range keys {
				scope = scope.addBytes(2, []byte(key))
			}
			message = message.addBytes(3, scope)
		}
		if len(version.Data) == 0 {
			message = message.addFlag(5, false)
		}
		messages = append(messages, message)
	}
	return messages
}

func areVersionsEqual(first, second []*client.LogEvent) bool {
	return slices.EqualFunc(first, second, func(a, b *client.LogEvent) bool { return bytes.Equal(encodeRecords(*a), encodeRecords(*b)) })
}

// protocolDevice is the state that outlasts a connection.
type protocolDevice struct {
	run                                *run
	store                              storeConfig
	clientID, randomClientID, idPrefix string
	eventCount                         int
	seq, hash                          uint64
	view                               *overlayView
	pending                            []*pendingGroup
	lastConfirmedSeq                   uint64
}

// runProtocolDevices runs one new device after another, so that most of them start with a catch-up.
func (r *run) runProtocolDevices(ctx context.Context, store storeConfig) {
	for ctx.Err() == nil {
		clientID := cryptorand.Text()[:12]
		device := &protocolDevice{run: r, store: store, clientID: clientID, randomClientID: clientID, hash: advanceHash(0, []byte(store.id)), view: createOverlay(nil)}
		device.runConnections(ctx, time.Duration(20+rand.IntN(60))*time.Second)
	}
}

// runConnections commits for commitDuration, and returns once every event has its outcome.
func (d *protocolDevice) runConnections(runContext context.Context, commitDuration time.Duration) {
	ctx, cancel := context.WithTimeout(runContext, commitDuration)
	defer cancel()
	runDeadline, _ := runContext.Deadline()
	for d.idPrefix = cryptorand.Text()[:12]; ctx.Err() == nil || len(d.pending) > 0; {
		if time.Since(runDeadline) > 75*time.Second {
			d.run.protocol.writeViolation("G8 protocol device not synced", "%s: %s/%s has no outcome 75 s after the last fault", d.store.id, d.clientID, d.pending[0].originals[0].ID)
			return
		}
		d.runConnection(ctx)
		time.Sleep(time.Duration(chooseItem(1, 20, 100)) * time.Millisecond)
		if rand.IntN(8) == 0 && sleepRandomly(ctx, 0, 5000) {
			for range rand.IntN(40) {
				d.commitGroup()
			}
		}
		if rand.IntN(5) == 0 && len(d.pending) > 0 && ctx.Err() == nil {
			copied := d.copyStorage()
			d.run.writers.Go(func() { copied.runConnections(runContext, 0) })
		}
	}
}

// copyStorage reopens d, and returns a copy of it that may have replaced the random client ID.
func (d *protocolDevice) copyStorage() *protocolDevice {
	d.idPrefix = cryptorand.Text()[:12]
	copied := *d
	copied.clientID, copied.view, copied.pending = chooseItem(d.clientID, "copy-"+d.idPrefix), &overlayView{changes: maps.Clone(d.view.changes)}, nil
	for _, group := range d.pending {
		group.randomClientID = d.randomClientID
		copied.pending = append(copied.pending, new(*group))
	}
	return &copied
}

func (d *protocolDevice) commitGroup() {
	if len(d.pending) >= 100 {
		return
	}
	group, eventCount := &pendingGroup{commitTime: getTime()}, chooseItem(1, 1, 1, 1, 1, 1, 2, 5)
	for offset := range eventCount {
		d.eventCount++
		id := fmt.Sprint(d.idPrefix, ".", d.eventCount)
		payload := Payload{Operation: chooseItem("plain", "plain", "stamp", "compare", "rekey"), Token: "protocol:" + id, GroupRest: eventCount - 1 - offset}
		group.originals = append(group.originals, client.LogEvent{ID: id, Type: chooseItem("a", "b"), ConflictKeys: chooseKeys(d.store.wholeShare), Data: encodePayload(payload, d.run.largeShare)})
	}
	d.pending = append(d.pending, group)
}

// recordOutcome resolves group. seq is that of its last event, or Dropped.seq.
func (d *protocolDevice) recordOutcome(group *pendingGroup, result string, seq uint64) {
	entry := Entry{Kind: "protocolOutcome", Store: d.store.id, ClientID: d.clientID, Result: result, StartTime: group.commitTime, AfterSeq: d.lastConfirmedSeq, Seq: seq,
		Digest: group.acknowledgedHash, DropDigests: group.dropDigests}
	for index := range group.originals {
		entry.Events = append(entry.Events, summarizeEvent(&group.originals[index]))
	}
	if d.run.protocol.writeEntry(entry); result == "confirmed" {
		d.lastConfirmedSeq = seq
	}
	d.pending = slices.DeleteFunc(d.pending, func(other *pendingGroup) bool { return other == group })
}

func (d *protocolDevice) findGroup(record *client.LogEvent) int {
	return slices.IndexFunc(d.pending, func(group *pendingGroup) bool { return group.containsRecord(d.clientID, record) })
}

// appendToLog applies events if they lead to endSeq and endHash.
func (d *protocolDevice) appendToLog(events []*client.LogEvent, endSeq, endHash uint64) error {
	hash, entry := d.hash, Entry{Kind: "range", Source: "protocol", Store: d.store.id, AfterSeq: d.seq, Seq: endSeq}
	for _, event := range events {
		hash = advanceHash(hash, encodeRecords(*event))
	}
	if d.seq+uint64(len(events)) != endSeq || hash != endHash {
		return fmt.Errorf("%d events after seq %d give hash %x, expected seq %d and hash %x", len(events), d.seq, hash, endSeq, endHash)
	}
	d.hash = hash
	for _, event := range events {
		d.seq++
		event.Seq = d.seq
		entry.addEvent(event)
		d.view.applyEvents(event)
		if index := d.findGroup(event); index >= 0 && parsePayload(event.Data).GroupRest == 0 {
			d.recordOutcome(d.pending[index], "confirmed", d.seq)
		}
	}
	if len(events) > 0 {
		d.run.protocol.writeEntry(entry)
	}
	if getNumber(d.view, "rest") != 0 {
		d.run.protocol.writeViolation("G12 protocol message ends inside a group", "%s: seq %d", d.store.id, d.seq)
	}
	return nil
}

// checkProtocolOutcome also requires that a single event was dropped on a scope digest that the log has had.
func (c *checker) checkProtocolOutcome(log *storeLog, entry Entry) {
	c.counts["protocol outcome "+entry.Result]++
	for index, event := range entry.Events {
		seq, expectedSeq := log.seqByToken[event.Token], entry.Seq-uint64(len(entry.Events)-1-index)
		if delete(log.unexplainedSeq, seq); entry.Result == "dropped" {
			c.checkRule(seq == 0, "G10 protocol drop is not in the log", "seq %d: %v", seq, entry)
		} else {
			c.checkRule(seq == expectedSeq && seq > entry.AfterSeq, "G2/G8/G11 protocol confirmation", "seq %d at index %d: %v", seq, index, entry)
			c.checkRule(index > 0 || entry.Digest == 0 || entry.Digest == log.hashes[seq], "G2 acknowledged version", "seq %d: %v", seq, entry)
		}
	}
	if entry.Result == "dropped" && len(entry.Events) == 1 {
		hasCause := false
		for seq := entry.Seq + 1; seq > 0 && !hasCause; seq-- {
			hasCause = slices.Contains(log.dropDigests[entry.Events[0].Token], getScopeDigest(historicalView{log, seq - 1}, entry.Events[0].Keys))
		}
		c.checkRule(hasCause, "G7 protocol drop was replayed on the log", "%v", entry)
	}
}

// valueChange is the value of a view's key after event seq.
type valueChange struct {
	seq   uint64
	value []byte
}

// historicalView reads the scope digests after event seq.
type historicalView struct {
	log *storeLog
	seq uint64
}

func (v historicalView) Get(key string) ([]byte, bool) {
	changes := v.log.digestChanges[key]
	index, _ := slices.BinarySearchFunc(changes, v.seq+1, func(change valueChange, seq uint64) int { return int(change.seq) - int(seq) })
	if index == 0 {
		return nil, false
	}
	return changes[index-1].value, true
}

func (l *storeLog) recordDigestChanges(view viewReader, event *client.LogEvent, seq uint64) {
	keys := []string{"all", "whole"}
	for _, key := range event.ConflictKeys {
		keys = append(keys, "key/"+key)
	}
	for _, key := range keys {
		value, _ := view.Get(key)
		l.digestChanges[key] = append(l.digestChanges[key], valueChange{seq, value})
	}
}
