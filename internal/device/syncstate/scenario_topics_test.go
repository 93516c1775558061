package syncstate_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func (s *scenario) runTopicCommand(t *testing.T, c command) {
	switch c.name {
	case "topics":
		var names, prefixes []string
		for _, word := range c.words {
			if prefix, isPrefix := strings.CutSuffix(word, "*"); isPrefix {
				prefixes = append(prefixes, prefix)
			} else {
				names = append(names, word)
			}
		}
		requested, err := eventlog.NewSubscription(names, prefixes, []string{"me"})
		require.NoError(t, err)
		s.saved.RequestedSubscription = requested
		s.machine.RequestSubscription(requested)
	case "whole-store":
		s.saved.RequestedSubscription = nil
		s.machine.RequestSubscription(nil)
	case "forbid":
		if s.machine.ReleasePendingKeys(c.words) {
			s.printLine("released")
		}
	case "switch":
		s.flushDevice()
		s.machine.Disconnect()
		if err := s.switchSubscription(); err != nil {
			s.printLine("error %s", classifyError(err))
		}
	}
}

func (s *scenario) switchSubscription() error {
	if start, isNeeded := s.machine.GetWholeStoreBackfill(); isNeeded {
		endSeq := s.machine.Status().Cursor.Seq
		if err := s.machine.AddWholeStoreRecords(start, s.server.readRecords(start.Seq, endSeq), s.server.getCursor(endSeq)); err != nil {
			return err
		}
	}
	if !s.machine.IsSwitchReady() {
		return nil
	}
	err := s.machine.SwitchSubscription()
	if err == nil {
		s.printLine("switch %s", formatSubscription(wire.EncodeSubscription(s.machine.GetSubscription())))
	}
	return err
}

func (s *scenario) refuseCommit(records []eventlog.Record) (isRefused bool) {
	for _, record := range records {
		if err := syncstate.CheckCommitScope(record.ConflictKeys, s.machine.GetSubscription(), s.saved.RequestedSubscription); err != nil {
			s.printLine("error %s", classifyError(err))
			return true
		}
	}
	return false
}

// readHeldEvents resets a position that held lacks.
func (s *scenario) readHeldEvents(position *eventstream.Position, held *syncstate.HeldLog) []eventlog.Record {
	if eventCount, isFound := held.FindCursor(position.Confirmed); isFound {
		position.Confirmed = held.GetCursor(eventCount)
		return held.Records[eventCount:]
	}
	for message := range position.Reset(held.GetCursor(0)) {
		s.printLine("message %s %s", message.Kind, strings.Join(abbreviateList(message.EventIDs), " "))
	}
	return held.Records
}

func (s *scriptedServer) attach(hello *wire.Hello) {
	s.hello, s.excerptSeq = hello, hello.GetCursorSeq()
}

func (s *scriptedServer) readRecords(afterSeq, untilSeq uint64) []eventlog.Record {
	records := slices.Clone(s.log[afterSeq:untilSeq])
	for index := range records {
		records[index].Seq = afterSeq + uint64(index) + 1
	}
	return records
}

// listTopics answers request up to endSeq, or up to the end of the log if that is 0.
func (s *scriptedServer) listTopics(request *wire.TopicsRequest, endSeq uint64) *wire.ServerMessage {
	answer := &wire.TopicLists{EndSeq: cmp.Or(endSeq, uint64(len(s.log)))}
	for _, record := range s.readRecords(request.GetAfterSeq(), answer.GetEndSeq()) {
		if record.ClientID == request.GetClientId() && len(record.Topics) > 0 {
			answer.Lists = append(answer.Lists, &wire.TopicList{Seq: record.Seq, Topics: record.Topics})
		}
	}
	return &wire.ServerMessage{Body: &wire.ServerMessage_TopicLists{TopicLists: answer}}
}

func (s *scriptedServer) buildExcerpt(c command) *wire.Update {
	subscription, _ := s.hello.GetSubscription().Decode()
	builder, endSeq := eventlog.NewExcerptBuilder(subscription, s.getCursor(s.excerptSeq)), cmp.Or(c.getNumber("to"), uint64(len(s.log)))
	for _, record := range s.readRecords(s.excerptSeq, endSeq) {
		if subscription.Selects(&record.Event) || c.getNumber("all") == 1 {
			builder.AddRecord(&record)
		}
	}
	update := wire.EncodeExcerpt(new(builder.Build(s.getCursor(endSeq))))
	update.Excerpt.IsCatchUp, update.Excerpt.IsPartial = c.getNumber("catch_up") == 1, c.getNumber("partial") == 1
	update.Excerpt.DeliveryHash ^= c.getNumber("damaged")
	s.excerptSeq = endSeq
	return update
}

// formatSubscription lists the names, then the prefixes, then the authors.
func formatSubscription(subscription *wire.Subscription) string {
	if subscription == nil {
		return "whole-store"
	}
	values := slices.Clone(subscription.GetNames())
	for _, prefix := range subscription.GetPrefixes() {
		values = append(values, prefix+"*")
	}
	for _, author := range subscription.GetAuthors() {
		values = append(values, "~"+author)
	}
	return strings.Join(values, ",")
}

func formatRoute(hello *wire.Hello) (text string) {
	if hello.GetSubscription() != nil {
		text = " topics=" + formatSubscription(hello.GetSubscription())
	}
	if endSeq := hello.GetBackfillEndSeq(); endSeq != 0 {
		text += fmt.Sprint(" backfill=", endSeq)
	}
	return text
}
