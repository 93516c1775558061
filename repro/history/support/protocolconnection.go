package main

// One WebSocket of a protocolDevice. The field numbers are those of sync.proto.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wistera/lineal/client"
)

// The fields of ClientMessage and of ServerMessage.
const (
	helloField, pushField, replayField, pongField, progressField   = 1, 2, 3, 4, 6
	welcomeField, frameField, blockField, offerField, restartField = 1, 2, 3, 4, 5
	droppedField, heartbeatField, errorField, acknowledgementField = 6, 7, 8, 11
)

// The values of ChangeKind.
const (
	confirmRecordsKind = iota + 1
	confirmQueuedKind
	enqueueKind
	replaceKind
	removeKind
	stageKind
	enqueueStagedKind
	stageQueuedKind
	removeStagedKind
)

var errReconnect = errors.New("the node has sent a temporary error")

type queuedRecord struct {
	ref   uint64
	event *client.LogEvent
}

type protocolConnection struct {
	*protocolDevice
	socket  *websocket.Conn
	decoder payloadDecoder

	// The behavior of this connection, chosen at random.
	appliesQueue                  bool
	maxAnswerDelay, progressDelay time.Duration

	isWelcomed, isInStep bool
	partialEvents        []*client.LogEvent
	term, revision       uint64
	queue, staged        []queuedRecord

	chain, nextIndex, acknowledgedIndex, restartSeq uint64
	isChainLagging                                  bool
	restartTime, progressTime, answerTime           time.Time
	offer                                           *decodedMessage
}

// runConnection commits while ctx is active. It returns after a failure, at a random time, or once nothing is left to push.
func (d *protocolDevice) runConnection(ctx context.Context) {
	lifetime := chooseItem(300*time.Millisecond, 3*time.Second, 10*time.Second, 30*time.Second)
	if ctx.Err() != nil {
		lifetime = 40 * time.Second
	}
	socketContext, cancel := context.WithTimeout(context.Background(), lifetime)
	defer cancel()
	silence, n := time.AfterFunc(2*time.Second, cancel), chooseItem(d.run.listMembers()...)
	socket, _, err := websocket.Dial(socketContext, n.url+"/v1/sync", &websocket.DialOptions{Subprotocols: []string{"lineal.v1"}})
	if err != nil {
		return
	}
	defer socket.CloseNow()
	socket.SetReadLimit(64 << 20)
	envelopes := make(chan []byte)
	go func() {
		defer cancel()
		for _, data, err := socket.Read(socketContext); err == nil; _, data, err = socket.Read(socketContext) {
			select {
			case envelopes <- data:
				silence.Reset(7 * time.Second)
			case <-socketContext.Done():
			}
		}
	}()
	c := &protocolConnection{protocolDevice: d, socket: socket, appliesQueue: rand.IntN(2) == 0,
		maxAnswerDelay: chooseItem[time.Duration](1, 1, 1, 20, 100, 900) * time.Millisecond, progressDelay: chooseItem[time.Duration](0, 0, 10, 100) * time.Millisecond}
	c.endChain()
	token := signToken(d.run.secret, 7200, d.clientID, map[string]any{"right": "write", "store": d.store.id})
	c.sendMessage(helloField, encodedMessage{}.addBytes(1, []byte(d.store.id)).addBytes(2, []byte(d.clientID)).addNumber(3, d.seq).addFixed64(4, d.hash).addBytes(5, []byte(token)).addFlag(21, true))
	const tickMs = 20
	for ticks := time.Tick(tickMs * time.Millisecond); socketContext.Err() == nil && (ctx.Err() == nil || len(d.pending) > 0); {
		select {
		case envelope := <-envelopes:
			if err := c.receiveEnvelope(envelope); err != nil {
				if !errors.Is(err, errReconnect) {
					d.run.protocol.writeViolation("S22 protocol", "%s: %s on node %d at seq %d: %v", d.store.id, d.clientID, n.number, d.seq, err)
				}
				return
			}
		case <-ticks:
			if ctx.Err() == nil && rand.IntN(d.store.intervalMs) < tickMs {
				d.commitGroup()
			}
		}
		c.answerOffer()
		c.pushGroups()
	}
}

func (c *protocolConnection) sendMessage(field protowire.Number, body encodedMessage) {
	// The reader detects a failed socket, and closes it when its context ends.
	_ = c.socket.Write(context.Background(), websocket.MessageBinary, encodedMessage{}.addBytes(1, encodedMessage{}.addBytes(field, body)))
}

func (c *protocolConnection) countMessage(name, detail string) {
	c.run.protocol.writeEntry(Entry{Kind: "probe", Source: "protocol " + name, ClientID: c.clientID, Text: detail})
}

func (c *protocolConnection) receiveEnvelope(envelope []byte) error {
	for _, message := range decodeMessage(envelope).lists[1] {
		for field, bodies := range decodeMessage(message).lists {
			if err := c.receiveMessage(field, decodeMessage(bodies[0])); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *protocolConnection) receiveMessage(field protowire.Number, message decodedMessage) error {
	switch numbers := message.numbers; field {
	case welcomeField:
		c.isWelcomed = true
	case heartbeatField:
		if pingID := numbers[3]; pingID != 0 {
			c.sendMessage(pongField, encodedMessage{}.addNumber(1, pingID))
		}
	case errorField:
		code := string(message.getBytes(1))
		if c.countMessage("error "+code, ""); slices.Contains([]string{"unavailable", "overloaded", "rate_limited", "redirect"}, code) {
			time.Sleep(time.Duration(numbers[3]) * time.Millisecond)
			return errReconnect
		}
		return fmt.Errorf("error %s: %s", code, message.getBytes(2))
	case blockField:
		return c.receiveBlock(message)
	case frameField:
		update, err := c.decoder.decodePayload(numbers[1], numbers[2], message.getBytes(3))
		if err != nil {
			return fmt.Errorf("decode frame: %w", err)
		}
		return c.receiveUpdate(decodeMessage(update))
	case offerField:
		if numbers[1] == c.chain {
			if c.offer == nil {
				c.answerTime = time.Now().Add(rand.N(c.maxAnswerDelay) - time.Millisecond)
			}
			c.offer = &message
		}
	case acknowledgementField:
		if c.countMessage("acknowledgement", ""); numbers[1] == c.chain {
			c.acknowledgedIndex, c.progressTime = numbers[2], time.Now()
			for _, group := range c.pending {
				if group.versions != nil && group.chainIndex < c.acknowledgedIndex {
					group.acknowledgedHash = hashEvent(group.versions[0])
				}
			}
		}
	case droppedField:
		for _, id := range message.lists[1] {
			if index := c.findGroup(&client.LogEvent{ClientID: c.clientID, ID: string(id)}); index >= 0 {
				c.recordOutcome(c.pending[index], "dropped", numbers[2])
				c.progressTime = time.Now()
			}
		}
	case restartField:
		if numbers[1] == 0 || numbers[1] == c.chain {
			c.countMessage("restart "+string(message.getBytes(4)), string(message.getBytes(5)))
			c.endChain()
			c.restartSeq, c.restartTime = numbers[2], time.Now().Add(time.Duration(numbers[3])*time.Millisecond)
		}
	}
	return nil
}

func (c *protocolConnection) receiveBlock(block decodedMessage) error {
	startSeq, endSeq, isPartial, position := block.numbers[1], block.numbers[3], block.numbers[11] != 0, c.seq+uint64(len(c.partialEvents))
	records, err := c.decoder.decodePayload(block.numbers[5], block.numbers[6], block.getBytes(7))
	if err != nil {
		return fmt.Errorf("decode block: %w", err)
	}
	events := decodeRecords(records)
	if startSeq > position || endSeq < position || uint64(len(events)) != endSeq-startSeq {
		return fmt.Errorf("block with %d events from seq %d to %d does not continue seq %d", len(events), startSeq, endSeq, position)
	}
	if c.isInStep = false; c.countPushedGroups() > 0 && !c.isChainLagging {
		c.isChainLagging = true
		c.sendMessage(pushField, encodedMessage{}.addNumber(1, c.chain).addNumber(2, c.seq).addFlag(5, true))
	}
	time.Sleep(c.progressDelay)
	c.sendMessage(progressField, encodedMessage{}.addNumber(1, endSeq))
	if c.partialEvents = append(c.partialEvents, events[position-startSeq:]...); isPartial {
		return nil
	}
	return c.confirmEvents(nil, endSeq, block.numbers[4])
}

func (c *protocolConnection) confirmEvents(events []*client.LogEvent, endSeq, endHash uint64) error {
	pendingCount := len(c.pending)
	err := c.appendToLog(append(c.partialEvents, events...), endSeq, endHash)
	if c.partialEvents = nil; len(c.pending) < pendingCount {
		c.progressTime = time.Now()
	}
	return err
}

func (c *protocolConnection) receiveUpdate(update decodedMessage) (err error) {
	if resetTerm := update.numbers[1]; resetTerm != 0 {
		c.isInStep, c.term, c.queue, c.staged = true, resetTerm, nil, nil
	} else if !c.isInStep {
		return errors.New("update without a reset")
	}
	var confirmed []*client.LogEvent
	for _, encoded := range update.lists[2] {
		change := decodeMessage(encoded)
		kind, ref, count, replacedRef, records := change.numbers[1], change.numbers[2], change.numbers[3], change.numbers[4], decodeRecords(change.getBytes(5))
		findRef := func(list []queuedRecord, ref uint64) int {
			index := slices.IndexFunc(list, func(record queuedRecord) bool { return record.ref == ref })
			if index < 0 {
				err = cmp.Or(err, fmt.Errorf("change of kind %d names the unknown ref %d", kind, ref))
			}
			return index
		}
		removeRecords := func(list *[]queuedRecord, firstRef uint64) (events []*client.LogEvent) {
			for offset := range count {
				if index := findRef(*list, firstRef+offset); index >= 0 {
					events = append(events, (*list)[index].event)
					*list = slices.Delete(*list, index, index+1)
				}
			}
			return events
		}
		addRecords := func(list *[]queuedRecord, events []*client.LogEvent) {
			for offset, event := range events {
				*list = append(*list, queuedRecord{ref + uint64(offset), event})
			}
		}
		switch kind {
		case confirmRecordsKind:
			confirmed = append(confirmed, records...)
		case confirmQueuedKind:
			confirmed = append(confirmed, slices.DeleteFunc(removeRecords(&c.queue, ref), func(event *client.LogEvent) bool { return len(event.Data) == 0 })...)
		case enqueueKind:
			addRecords(&c.queue, records)
		case replaceKind:
			if index := findRef(c.queue, replacedRef); index >= 0 {
				c.queue[index] = queuedRecord{ref, records[0]}
			}
		case removeKind:
			removeRecords(&c.queue, ref)
		case stageKind:
			addRecords(&c.staged, records)
		case enqueueStagedKind:
			addRecords(&c.queue, removeRecords(&c.staged, replacedRef))
		case stageQueuedKind:
			addRecords(&c.staged, removeRecords(&c.queue, replacedRef))
		case removeStagedKind:
			removeRecords(&c.staged, ref)
		}
	}
	if c.revision = update.numbers[5]; err != nil {
		return err
	}
	return c.confirmEvents(confirmed, update.numbers[3], update.numbers[4])
}

func (c *protocolConnection) endChain() {
	for _, group := range c.pending {
		group.versions = nil
	}
	c.chain, c.nextIndex, c.acknowledgedIndex, c.offer = c.chain+1, 0, 0, nil
}

func (c *protocolConnection) countPushedGroups() (groupCount int) {
	for groupCount < len(c.pending) && c.pending[groupCount].versions != nil {
		groupCount++
	}
	return groupCount
}

// replayChain applies queue and the chain, and returns the groups from firstIndex on whose versions have changed.
func (c *protocolConnection) replayChain(queue []queuedRecord, firstIndex uint64) (view *overlayView, changed []*pendingGroup) {
	view, pushedCount, processedCount := createOverlay(c.view), c.countPushedGroups(), 0
	processGroups := func(endCount int) {
		for ; processedCount < endCount; processedCount++ {
			if group := c.pending[processedCount]; group.chainIndex < max(firstIndex, c.acknowledgedIndex) {
				view.applyEvents(group.versions...)
			} else if versions := group.replayOn(view, c.clientID); !areVersionsEqual(versions, group.versions) {
				group.versions, changed = versions, append(changed, group)
			}
		}
	}
	for _, record := range queue {
		if index := c.findGroup(record.event); index < 0 {
			view.applyEvents(record.event)
		} else if index < pushedCount {
			processGroups(index + 1)
		}
	}
	processGroups(pushedCount)
	return view, changed
}

func (c *protocolConnection) answerOffer() {
	if c.offer == nil || time.Now().Before(c.answerTime) {
		return
	}
	offer, queue, revision := c.offer.numbers, c.queue, c.revision
	term, number, firstIndex, minSeq, minRevision := offer[2], offer[3], offer[4], offer[5], offer[6]
	if c.seq < minSeq || term != 0 && (!c.isInStep || term != c.term || revision < minRevision) {
		return
	}
	if c.offer, c.progressTime, c.isChainLagging = nil, time.Now(), !c.isInStep; term == 0 {
		c.countMessage("log offer", "")
		queue, revision = nil, 0
	}
	replay := encodedMessage{}.addNumber(1, c.chain).addNumber(2, term).addNumber(3, number).addNumber(4, c.seq).addNumber(5, revision).addFlag(7, c.isChainLagging)
	_, changed := c.replayChain(queue, firstIndex)
	for _, group := range changed {
		for _, version := range group.encodeVersions(false) {
			replay = replay.addBytes(6, version)
		}
	}
	c.sendMessage(replayField, replay)
}

func (c *protocolConnection) dependsOnQueue(group *pendingGroup) bool {
	return slices.ContainsFunc(c.queue, func(record queuedRecord) bool {
		for offset, version := range group.versions {
			if hasDependency(version.ConflictKeys, record.event) || hasDependency(group.originals[offset].ConflictKeys, record.event) {
				return c.findGroup(record.event) < 0
			}
		}
		return false
	})
}

func (c *protocolConnection) pushGroups() {
	pushedCount := c.countPushedGroups()
	if pushedCount > 0 && c.acknowledgedIndex < c.nextIndex && time.Since(c.progressTime) > 15*time.Second {
		c.countMessage("chain timeout", fmt.Sprintf("%s: isInStep=%t, hasOffer=%t", c.store.id, c.isInStep, c.offer != nil))
		c.endChain()
		pushedCount = 0
	}
	canPush := func(group *pendingGroup) bool {
		return c.isInStep || !slices.ContainsFunc(group.originals, func(event client.LogEvent) bool { return event.ConflictKeys == nil })
	}
	const maxGroupCount = 40
	if !c.isWelcomed || pushedCount >= min(len(c.pending), maxGroupCount) || !canPush(c.pending[pushedCount]) || c.seq < c.restartSeq || time.Now().Before(c.restartTime) {
		return
	}
	if pushedCount == 0 {
		c.endChain()
		c.progressTime = time.Now()
	}
	var queue []queuedRecord
	if c.isChainLagging = !c.isInStep; c.appliesQueue && c.isInStep {
		queue = c.queue
	}
	view, _ := c.replayChain(queue, c.nextIndex)
	push := encodedMessage{}.addNumber(1, c.chain).addNumber(2, c.seq).addFlag(4, len(queue) > 0).addFlag(5, c.isChainLagging)
	for _, group := range c.pending[pushedCount:min(len(c.pending), pushedCount+chooseItem(1, 5, maxGroupCount))] {
		if !canPush(group) {
			break
		}
		group.versions, group.chainIndex = group.replayOn(view, c.clientID), c.nextIndex
		c.nextIndex += uint64(len(group.versions))
		for _, version := range group.encodeVersions(len(queue) > 0 && !c.dependsOnQueue(group)) {
			push = push.addBytes(3, version)
		}
	}
	c.sendMessage(pushField, push)
}
