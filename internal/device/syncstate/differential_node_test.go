package syncstate_test

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup/lookuptest"
)

// simulatedLink is a device's connection, which delays messages in both directions.
type simulatedLink struct {
	clientID string
	// peer is nil for the scenario's device.
	peer                            *syncstate.Machine
	peerEvents                      syncstate.OwnLog
	origin                          sequencer.Origin
	isOpen, isSubscribed, hasFailed bool
	upstream                        []*wire.ClientMessage
	downstream                      [][]byte
	// excerpts is nil unless the Hello has a subscription.
	excerpts *scriptedServer
}

func (l *simulatedLink) sendEffects(effects syncstate.Effects) {
	l.upstream, l.hasFailed = append(l.upstream, effects.Messages...), l.hasFailed || effects.Err != nil
	if l.peer != nil && effects.Checkpoint != nil {
		l.peerEvents.Add(effects.Checkpoint.OwnEvents, math.MaxInt)
	}
}

// simulatedNode connects devices to a sequencer. Its log is that of the scenario.
type simulatedNode struct {
	generator             *generator
	sequencer             *sequencer.Sequencer
	term, connectionCount uint64
	proposed              []eventlog.Commit
	applied               lookuptest.Log
	// links starts with that of the scenario's device.
	links []*simulatedLink
}

func newSimulatedNode(g *generator) *simulatedNode {
	n := &simulatedNode{generator: g, links: []*simulatedLink{{clientID: "me"}, {clientID: "x"}, {clientID: "\U0001f600"}}}
	n.restoreBackup(0)
	return n
}

func (n *simulatedNode) restoreBackup(headSeq int) {
	n.generator.addCommand("truncate seq=%d", headSeq)
	n.applied.TruncateEvents(uint64(headSeq))
	for index, link := range n.links {
		if n.closeLink(link); link.peer != nil {
			link.sendEffects(link.peer.Flush(n.generator.now))
			link.peer.Recover(new(keyvalue.Table), &link.peerEvents)
			link.peerEvents = syncstate.OwnLog{}
		} else if index > 0 {
			link.peer = syncstate.New(syncstate.Config{
				StoreID: scenarioStoreID, ClientID: link.clientID, Reduce: reduceScenarioEvent, Rebase: rebaseScenarioEvent,
				SkipEvent: func(*eventlog.Event, error) bool { return true },
			}, syncstate.State{})
		}
	}
	n.startTerm()
}

func (n *simulatedNode) getHead() eventlog.Cursor {
	return n.generator.server.getCursor(uint64(len(n.generator.server.log)))
}

// startTerm replaces the leader, which loses its queue and its proposals.
func (n *simulatedNode) startTerm() {
	config := sequencer.DefaultConfig()
	config.WindowEntryCount = drawElement(n.generator, 2, config.WindowEntryCount)
	n.term++
	n.sequencer, n.proposed = sequencer.New(config, n.term, n.getHead()), nil
	for _, link := range n.links {
		n.sendUpdate(link, n.sequencer.Snapshot())
		n.send(link, &wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: &wire.Restart{}}})
	}
}

func (n *simulatedNode) encode(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	require.NoError(n.generator.t, err)
	return data
}

func (n *simulatedNode) send(link *simulatedLink, message *wire.ServerMessage) {
	if link.isSubscribed {
		link.downstream = append(link.downstream, n.encode(message))
	}
}

func (n *simulatedNode) sendUpdate(link *simulatedLink, update *wire.Update) {
	if link.excerpts != nil {
		if link.excerpts.hello.GetBackfillEndSeq() == 0 && link.excerpts.excerptSeq < uint64(len(n.generator.server.log)) {
			n.sendExcerpt(link, "excerpt")
		}
	} else if update != nil {
		n.send(link, &wire.ServerMessage{Body: &wire.ServerMessage_Frame{Frame: &wire.Frame{Data: n.encode(update)}}})
	}
}

func (n *simulatedNode) sendExcerpt(link *simulatedLink, line string) {
	link.excerpts.log = n.generator.server.log
	message, err := link.excerpts.runCommand(parseCommand(line))
	require.NoError(n.generator.t, err)
	n.send(link, message)
}

func (n *simulatedNode) sendBacklogAsExcerpts(link *simulatedLink, hello *wire.Hello) {
	link.excerpts = &scriptedServer{}
	link.excerpts.attach(hello)
	n.sendExcerpt(link, "welcome")
	for endSeq := cmp.Or(hello.GetBackfillEndSeq(), uint64(len(n.generator.server.log))); link.excerpts.excerptSeq < endSeq; {
		seq := min(link.excerpts.excerptSeq+8, endSeq)
		n.sendExcerpt(link, fmt.Sprintf("excerpt to=%d catch_up partial=%d", seq, min(endSeq-seq, n.generator.random.Uint64N(2))))
	}
	if hello.GetBackfillEndSeq() == 0 {
		n.sendExcerpt(link, "excerpt")
	}
}

func (n *simulatedNode) flushSequencer() {
	effects := n.sequencer.Flush(n.generator.now)
	n.proposed = append(n.proposed, effects.Commits...)
	for _, link := range n.links {
		n.sendUpdate(link, effects.Update)
		for _, message := range effects.Messages {
			if message.To == link.origin {
				n.send(link, message.Message)
			}
		}
	}
	if effects.Lookup != nil {
		n.applied.RunLookup(effects.Lookup)
		n.sequencer.CompleteLookup(nil)
		n.flushSequencer()
	}
}

func (n *simulatedNode) applyCommits() {
	g := n.generator
	for ; len(n.proposed) > 0 && g.random.IntN(5) > 0; n.proposed = n.proposed[1:] {
		records, err := eventlog.DecodeRecords(n.proposed[0].Block.Data)
		require.NoError(g.t, errors.Join(err, eventlog.AttachTopics(records, n.proposed[0].TopicLists)))
		for _, record := range records {
			g.addCommand("append %s", formatEvent(&record.Event))
		}
		require.NoError(g.t, n.applied.ApplyCommit(n.proposed[0]))
		n.sequencer.Confirm()
	}
	n.flushSequencer()
}

func (n *simulatedNode) closeLink(link *simulatedLink) {
	if !link.isOpen {
		return
	}
	n.sequencer.Disconnect(link.origin)
	if *link = (simulatedLink{clientID: link.clientID, peer: link.peer, peerEvents: link.peerEvents}); link.peer != nil {
		link.peer.Disconnect()
	} else {
		n.generator.addCommand("disconnect")
	}
}

func (n *simulatedNode) openLink(link *simulatedLink) {
	n.connectionCount++
	if link.isOpen, link.origin = true, (sequencer.Origin{NodeID: 1, ID: n.connectionCount}); link.peer != nil {
		link.peer.Connect(n.generator.now, "")
	} else {
		if n.generator.hasTopics {
			n.generator.addCommand("switch")
			n.generator.addCommand("save")
			link.upstream, link.hasFailed = nil, false
		}
		n.generator.addCommand("connect")
	}
}

// advanceLink delivers some messages in each direction, on a new connection if there is none.
func (n *simulatedNode) advanceLink(link *simulatedLink) {
	g := n.generator
	if !link.isOpen || link.hasFailed {
		n.closeLink(link)
		n.openLink(link)
	}
	for ; len(link.upstream) > 0 && g.random.IntN(4) > 0; link.upstream = link.upstream[1:] {
		n.receiveMessage(link, link.upstream[0])
	}
	n.flushSequencer()
	if g.random.IntN(30) == 0 {
		heartbeat := &wire.Heartbeat{HeadSeq: uint64(len(g.server.log)), IsCurrent: g.random.IntN(8) > 0, PingId: g.random.Uint64N(2)}
		n.send(link, &wire.ServerMessage{Body: &wire.ServerMessage_Heartbeat{Heartbeat: heartbeat}})
	}
	for len(link.downstream) > 0 && g.random.IntN(4) > 0 {
		data := link.downstream[0]
		link.downstream = link.downstream[1:]
		n.deliverMessage(link, data)
	}
	if link.peer != nil {
		link.sendEffects(link.peer.Flush(g.now))
	}
}

func (n *simulatedNode) deliverMessage(link *simulatedLink, data []byte) {
	g := n.generator
	if link.peer != nil {
		message := new(wire.ServerMessage)
		require.NoError(g.t, proto.Unmarshal(data, message))
		require.NoError(g.t, link.peer.Receive(g.now, message))
		return
	}
	lineCount := len(g.output)
	g.addCommand("raw %s", base64.StdEncoding.EncodeToString(data))
	if slices.ContainsFunc(g.output[lineCount:], func(line string) bool { return strings.HasPrefix(line, "error reducer") }) {
		n.closeLink(link)
		g.addCommand("save")
		g.addCommand("open skip")
	}
}

func (n *simulatedNode) receiveMessage(link *simulatedLink, message *wire.ClientMessage) {
	g := n.generator
	if push := message.GetPush(); push != nil {
		push.IsFiltered = link.excerpts != nil
	}
	if message.GetPush() != nil || message.GetReplay() != nil {
		n.sequencer.Receive(g.now, link.origin, link.clientID, 50*time.Millisecond, message)
	}
	// The scenario answers the requests of its own device.
	if request := message.GetTopicsRequest(); request != nil && link.peer != nil {
		n.send(link, g.server.listTopics(request, 0))
	}
	if message.GetHello() == nil {
		return
	}
	n.flushSequencer()
	if link.isSubscribed = true; message.GetHello().GetSubscription() != nil {
		n.sendBacklogAsExcerpts(link, message.GetHello())
		return
	}
	headSeq := uint64(len(g.server.log))
	n.send(link, &wire.ServerMessage{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{HeadSeq: headSeq}}})
	const blockEventCount = 8
	for seq := message.GetHello().GetCursorSeq() / blockEventCount * blockEventCount; seq < headSeq; seq += blockEventCount {
		records := g.server.log[seq:min(seq+blockEventCount, headSeq)]
		block := eventlog.NewBlock(g.server.getCursor(seq), joinRecords(records), len(records))
		n.send(link, &wire.ServerMessage{Body: &wire.ServerMessage_Block{Block: wire.EncodeBlock(block.Compress())}})
	}
	n.sendUpdate(link, n.sequencer.Snapshot())
}
