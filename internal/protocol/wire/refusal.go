package wire

import "github.com/wistera/lineal/internal/protocol/eventlog"

// EarlierRefusal is the reason for a stored refusal, which does not record the type.
const EarlierRefusal = "the token of an earlier attempt had no right to write the event's type"

// RefuseVersions turns each atomic group of a Push or Replay into tombstones if checkType
// fails for one of its events. message must have passed ValidateMessage.
func RefuseVersions(message *ClientMessage, checkType func(eventType string) error) {
	versions, groupStart := message.getVersions(), 0
	var reason error
	for offset, version := range versions {
		if record := version.decodeValidRecord(); reason == nil && !record.IsTombstone() {
			reason = checkType(record.Type)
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
	v.Record, v.Refusal, v.IsFailure = eventlog.AppendRecord(nil, &tombstone), reason, false
}

func (v *Version) decodeValidRecord() eventlog.Record {
	record, _ := eventlog.DecodeRecord(v.GetRecord()) // ValidateMessage has decoded it before.
	return record
}

func (m *ClientMessage) getVersions() []*Version {
	if replay := m.GetReplay(); replay != nil {
		return replay.GetVersions()
	}
	return m.GetPush().GetVersions()
}
