package checker_test

import (
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func withTopics(event *eventlog.Event, topics ...string) *eventlog.Event {
	result := *event
	result.Topics = topics
	return &result
}

// filteredDevice is client "b". Its subscription selects all events of newTopicCase but 2 and 6.
type filteredDevice struct {
	*scenario
	actor *history.ActorRecorder
}

func (d filteredDevice) receive(endSeq uint64, seqs ...int) {
	var records []eventlog.Record
	for _, seq := range seqs {
		records = append(records, eventlog.NewRecord(d.log[seq-1]))
	}
	d.actor.RecordExcerpt(0, records, endSeq)
}

func (d filteredDevice) showView(subscription *history.Subscription, atSeq uint64, seqs ...int) {
	state := view{}
	for _, seq := range seqs {
		d.store.Witness().Reduce(state, d.log[seq-1])
	}
	d.actor.RecordView(0, atSeq, subscription, state)
}

func newTopicCase(name, message string, run func(d filteredDevice)) testCase {
	test := testCase{name: name, message: message, build: func(s *scenario) {
		s.write(newEvent("a", "1", jobKey))
		s.write(newEvent("a", "2", otherKey))
		s.write(newEvent("a", "3", wholeStore))
		s.write(newEvent("b", "4", otherKey))
		for _, event := range []*eventlog.Event{withTopics(newEvent("a", "5", noKeys), "crew/7"), newEvent("a", "6", noKeys), withTopics(newEvent("a", "7", noKeys), "job")} {
			s.devices["a"].RecordGroupCommit(0, event, "", "5")
			s.acknowledge(s.append(event))
		}
		d := filteredDevice{s, s.devices["b"]}
		d.showView(&history.Subscription{Names: jobKey, Prefixes: []string{"crew/"}}, 0)
		run(d)
	}}
	if message != "" {
		test.rule = checker.Topics
	}
	return test
}

var topicCases = []testCase{
	newTopicCase("excerpts and switches", "", func(d filteredDevice) {
		d.receive(2, 1)
		d.receive(7, 3, 4, 5, 7)
		d.showView(&history.Subscription{Names: otherKey}, 7, 2, 3, 4)
		d.showView(nil, 7, 1, 2, 3, 4, 5, 6, 7)
	}),
	newTopicCase("event with a topic omitted", "differ from those", func(d filteredDevice) { d.receive(7, 1, 3, 4, 7) }),
	newTopicCase("own event omitted", "differ from those", func(d filteredDevice) { d.receive(4, 1, 3) }),
	newTopicCase("unselected event delivered", "differ from those", func(d filteredDevice) { d.receive(2, 1, 2) }),
	newTopicCase("selected events reordered", "differ from those", func(d filteredDevice) { d.receive(3, 3, 1) }),
	newTopicCase("excerpt beyond the log", "final log ends", func(d filteredDevice) { d.receive(8, 1, 3, 4, 5, 7) }),
	newTopicCase("excerpt inside an atomic commit", "a part of", func(d filteredDevice) { d.receive(6, 1, 3, 4, 5) }),
	newTopicCase("switch without a backfill", "reducer's result", func(d filteredDevice) {
		d.receive(2, 1)
		d.showView(&history.Subscription{Names: []string{"job", "other"}}, 2, 1)
	}),
	newTopicCase("switch that moves the cursor", "deliveries end", func(d filteredDevice) { d.showView(nil, 1, 1) }),
	newTopicCase("replica without topics", "other topics", func(d filteredDevice) {
		d.replicas = [][]*eventlog.Event{d.log, d.log, append(d.log[:6:6], withTopics(d.log[6]))}
	}),
	newTopicCase("log without the author's topics", "did not give", func(d filteredDevice) { d.log[6] = withTopics(d.log[6]) }),
}
