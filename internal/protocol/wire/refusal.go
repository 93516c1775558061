package wire

import "github.com/wistera/lineal/internal/protocol/eventlog"

// EarlierRefusal is the reason for a stored refusal, which does not record its cause.
const EarlierRefusal = "an earlier attempt lacked the right to write the event's type, or violated the store's schema"

// RemovalRefusal is the reason for refusing an event that lineal restore --until has left out.
const RemovalRefusal = "an operator has removed the event by restoring the store to an earlier time"

// RefuseVersions turns each atomic group of a Push or Replay into tombstones if checkEvent
// fails for one of its events. message must have passed ValidateMessage.
func RefuseVersions(message *ClientMessage, checkEvent func(*eventlog.Event) error) {
	refuseGroups(message, func(_ *Version, event *eventlog.Event) error { return checkEvent(event) })
}

func refuseGroups(message *ClientMessage, checkEvent func(*Version, *eventlog.Event) error) {
	versions, groupStart := message.getVersions(), 0
	var reason error
	for offset, version := range versions {
		if record := version.decodeValidRecord(); reason == nil && !record.IsTombstone() {
			reason = checkEvent(version, &record.Event)
		}
		if version.HasSuccessor() && offset < len(versions)-1 {
			continue
		}
		if reason != nil {
			for _, member := range versions[groupStart : offset+1] {
				member.convertToRefusal(reason.Error())
			}
		}
		groupStart, reason = offset+1, nil
	}
}

// convertToRefusal keeps the scope, because a later replay may yield a permitted version.
func (v *Version) convertToRefusal(reason string) {
	tombstone := v.decodeValidRecord().Event
	tombstone.Type, tombstone.Data = "", nil
	v.Record, v.Topics, v.Refusal, v.IsFailure = eventlog.AppendRecord(nil, &tombstone), nil, reason, false
}

func (v *Version) decodeValidRecord() eventlog.Record {
	record, _ := v.DecodeRecord() // ValidateMessage has decoded it before.
	return record
}

func (m *ClientMessage) getVersions() []*Version {
	if replay := m.GetReplay(); replay != nil {
		return replay.GetVersions()
	}
	return m.GetPush().GetVersions()
}
