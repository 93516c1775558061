package wire

import (
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// EncodeSubscription converts subscription, which may be nil.
func EncodeSubscription(subscription *eventlog.Subscription) *Subscription {
	if subscription == nil {
		return nil
	}
	return &Subscription{Names: subscription.Names(), Prefixes: subscription.Prefixes(), Authors: subscription.Authors()}
}

// Decode is the inverse of EncodeSubscription. It validates s.
func (s *Subscription) Decode() (*eventlog.Subscription, error) {
	if s == nil {
		return nil, nil //nolint:nilnil // A nil subscription is the whole store.
	}
	return eventlog.NewSubscription(s.GetNames(), s.GetPrefixes(), s.GetAuthors())
}

// EncodeExcerpt converts excerpt without copying its data. The caller sets the flags of the result's Excerpt.
func EncodeExcerpt(excerpt *eventlog.Excerpt) *Update {
	update := &Update{HeadSeq: excerpt.End.Seq, HeadHash: excerpt.End.Hash, Excerpt: &Excerpt{
		StartSeq: excerpt.Start.Seq, SkipCounts: excerpt.SkipCounts, TopicLists: excerpt.TopicLists, DeliveryHash: excerpt.ComputeHash(),
	}}
	if len(excerpt.Records) > 0 {
		update.Changes = []*Change{{Kind: ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, Records: excerpt.Records}}
	}
	return update
}

// DecodeExcerpt returns the events of u. It fails unless u is an intact excerpt that begins exactly at the masked cursor start.
func (u *Update) DecodeExcerpt(start eventlog.Cursor) ([]eventlog.Record, error) {
	header, changes := u.GetExcerpt(), u.GetChanges()
	if header == nil || len(changes) > 1 || len(changes) == 1 && changes[0].GetKind() != ChangeKind_CHANGE_KIND_CONFIRM_RECORDS {
		return nil, fmt.Errorf("update up to seq %d with %d changes is not an excerpt: %w", u.GetHeadSeq(), len(changes), eventlog.ErrInvalid)
	}
	excerpt := eventlog.Excerpt{Start: start, End: u.Head(), SkipCounts: header.GetSkipCounts(), TopicLists: header.GetTopicLists()}
	if len(changes) == 1 {
		excerpt.Records = changes[0].GetRecords()
	}
	if header.GetStartSeq() != start.Seq || excerpt.ComputeHash() != header.GetDeliveryHash() {
		return nil, fmt.Errorf("excerpt from seq %d to %d does not continue the cursor at seq %d: %w", header.GetStartSeq(), u.GetHeadSeq(), start.Seq, eventlog.ErrCorrupt)
	}
	return excerpt.DecodeRecords()
}

// DecodeRecord returns the record of v with its topics.
func (v *Version) DecodeRecord() (eventlog.Record, error) {
	record, err := eventlog.DecodeRecord(v.GetRecord())
	record.Topics = v.GetTopics()
	return record, err
}

// getSize is eventlog.Record.GetSize without decoding.
func (v *Version) getSize() int {
	event := eventlog.Event{Topics: v.GetTopics()}
	return len(v.GetRecord()) + event.GetTopicSize()
}

// RefuseUnfollowedVersions is RefuseVersions for the events whose scope, or original scope, subscription does not cover.
func RefuseUnfollowedVersions(message *ClientMessage, subscription *eventlog.Subscription) {
	refuseGroups(message, func(version *Version, event *eventlog.Event) error {
		scope := event.ConflictKeys
		if original := version.GetOriginalScope(); original != nil {
			scope = scope.Union(original.Decode())
		}
		return subscription.CheckScope(scope)
	})
}
