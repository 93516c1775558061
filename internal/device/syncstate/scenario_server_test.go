package syncstate_test

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const scenarioStoreID = "store"

// command is one line of a step.
type command struct {
	name    string
	options map[string]string
	words   []string
}

func parseCommand(line string) command {
	fields := strings.Fields(line)
	parsed := command{name: fields[0], options: map[string]string{}}
	for _, field := range fields[1:] {
		if name, value, isOption := strings.Cut(field, "="); isOption && parsed.name != "raw" {
			parsed.options[name] = value
		} else {
			parsed.words, parsed.options[field] = append(parsed.words, field), "1"
		}
	}
	return parsed
}

// getNumber returns 0 for an omitted option and 1 for a flag.
func (c command) getNumber(name string) uint64 {
	number, _ := strconv.ParseUint(c.options[name], 10, 64)
	return number
}

// scriptedServer turns commands into messages. It decides nothing.
type scriptedServer struct {
	log     []eventlog.Record
	queued  map[uint64]eventlog.Record
	changes []*wire.Change
	// hello is that of the device's connection, and excerptSeq the end of its last excerpt.
	hello      *wire.Hello
	excerptSeq uint64
}

func joinRecords(records []eventlog.Record) (data []byte) {
	for _, record := range records {
		data = append(data, record.Bytes...)
	}
	return data
}

func (s *scriptedServer) getCursor(seq uint64) eventlog.Cursor {
	return eventlog.StartCursor(scenarioStoreID).Advance(joinRecords(s.log[:seq]), int(seq))
}

// runCommand returns a message without a body for a command that sends none.
func (s *scriptedServer) runCommand(c command) (message *wire.ServerMessage, err error) {
	message, headSeq := &wire.ServerMessage{}, uint64(len(s.log))
	switch c.name {
	case "append":
		s.log = append(s.log, parseEvents(c.words)...)
	case "truncate":
		s.log = s.log[:c.getNumber("seq")]
	case "confirm", "enqueue", "replace", "promote", "remove", "stage", "admit", "evict", "unstage":
		s.addChange(c)
	case "frame":
		frame := &wire.Frame{}
		frame.Data, err = proto.Marshal(&wire.Update{
			ResetTerm: c.getNumber("reset"), Changes: s.changes, Revision: c.getNumber("revision"),
			HeadSeq: headSeq, HeadHash: s.getCursor(headSeq).Hash ^ c.getNumber("damaged"),
		})
		s.changes, message.Body = nil, &wire.ServerMessage_Frame{Frame: frame}
	case "block":
		records := s.log[c.getNumber("from"):c.getNumber("to")]
		block := eventlog.NewBlock(s.getCursor(c.getNumber("from")), joinRecords(records), len(records))
		block.End.Hash ^= c.getNumber("damaged")
		message.Body = &wire.ServerMessage_Block{Block: wire.EncodeBlock(block)}
		message.GetBlock().IsPartial = c.getNumber("partial") != 0
	case "welcome":
		message.Body = &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{HeadSeq: headSeq, HasSubscription: s.hello.GetSubscription() != nil && c.getNumber("old") == 0}}
	case "excerpt":
		frame := &wire.Frame{}
		frame.Data, err = proto.Marshal(s.buildExcerpt(c))
		message.Body = &wire.ServerMessage_Excerpt{Excerpt: frame}
	case "heartbeat":
		message.Body = &wire.ServerMessage_Heartbeat{Heartbeat: &wire.Heartbeat{
			HeadSeq: headSeq, IsCurrent: c.getNumber("stale") == 0, PingId: c.getNumber("ping"),
		}}
	case "offer":
		message.Body = &wire.ServerMessage_Offer{Offer: &wire.Offer{
			Chain: c.getNumber("chain"), Term: c.getNumber("term"), Number: c.getNumber("number"),
			FirstIndex: c.getNumber("first"), MinSeq: c.getNumber("seq"), MinRevision: c.getNumber("revision"),
		}}
	case "restart":
		restart := &wire.Restart{Chain: c.getNumber("chain"), MinSeq: c.getNumber("seq"), RetryAfterMs: uint32(c.getNumber("delay")), Code: c.options["code"]}
		for _, word := range c.words {
			id, seqText, _ := strings.Cut(word, ":")
			seq, _ := strconv.ParseUint(seqText, 10, 64)
			restart.Duplicates = append(restart.Duplicates, &wire.Duplicate{EventId: id, Seq: seq})
		}
		message.Body = &wire.ServerMessage_Restart{Restart: restart}
	case "defer":
		message.Body = &wire.ServerMessage_Deferral{Deferral: &wire.Deferral{Chain: c.getNumber("chain"), Code: c.options["code"], PushSize: uint32(c.getNumber("size"))}}
	case "acknowledge":
		message.Body = &wire.ServerMessage_Acknowledgement{Acknowledgement: &wire.Acknowledgement{Chain: c.getNumber("chain"), EndIndex: c.getNumber("end")}}
	case "dropped":
		dropped := &wire.Dropped{EventIds: c.words, Seq: c.getNumber("seq"), Refusal: c.options["refusal"]}
		if c.options["failure"] != "" {
			dropped.IsFailure = new(c.getNumber("failure") == 1)
		}
		message.Body = &wire.ServerMessage_Dropped{Dropped: dropped}
	case "error":
		message.Body = &wire.ServerMessage_Error{Error: &wire.Error{Code: c.options["code"]}}
	case "raw":
		var data []byte
		if data, err = base64.StdEncoding.DecodeString(c.words[0]); err == nil {
			err = proto.Unmarshal(data, message)
		}
	default:
		err = fmt.Errorf("unknown command %q", c.name)
	}
	return message, err
}

var changeKinds = map[string]wire.ChangeKind{
	"confirm": wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, "promote": wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED,
	"enqueue": wire.ChangeKind_CHANGE_KIND_ENQUEUE, "replace": wire.ChangeKind_CHANGE_KIND_REPLACE, "remove": wire.ChangeKind_CHANGE_KIND_REMOVE,
	"stage": wire.ChangeKind_CHANGE_KIND_STAGE, "admit": wire.ChangeKind_CHANGE_KIND_ENQUEUE_STAGED,
	"evict": wire.ChangeKind_CHANGE_KIND_STAGE_QUEUED, "unstage": wire.ChangeKind_CHANGE_KIND_REMOVE_STAGED,
}

func (s *scriptedServer) addChange(c command) {
	records, ref := parseEvents(c.words), c.getNumber("ref")
	s.changes = append(s.changes, &wire.Change{
		Kind: changeKinds[c.name], Ref: ref, Count: uint32(c.getNumber("count")), ReplacedRef: c.getNumber("old"), Records: joinRecords(records),
	})
	switch c.name {
	case "confirm":
		s.log = append(s.log, records...)
	case "promote":
		for offset := range c.getNumber("count") {
			if record := s.queued[ref+offset]; !record.IsTombstone() {
				s.log = append(s.log, record)
			}
		}
	case "admit", "evict":
		for offset := range c.getNumber("count") {
			s.queued[ref+offset] = s.queued[c.getNumber("old")+offset]
		}
	default:
		for offset, record := range records {
			s.queued[ref+uint64(offset)] = record
		}
	}
}
