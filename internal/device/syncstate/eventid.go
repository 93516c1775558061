package syncstate

import (
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// inferGroupID returns a group ID for an event of another storage that follows earlier, or "" if it was committed alone.
func inferGroupID(event OwnEvent, earlier []OwnEvent) string {
	record, _ := eventlog.DecodeStoredEvent(event.Record) // It was decoded before.
	prefix, counter := eventlog.ParseGeneratedID(record.ID)
	if counter <= eventlog.MinRunCounter && !eventlog.IsLegacyID(record.ID) {
		return ""
	}
	size, groupID := len(event.Record), record.ID
	for index, member := range slices.Backward(earlier) {
		distance := len(earlier) - index
		if size += len(member.Record); member.Seq+uint64(distance) != event.Seq || member.GroupID != earlier[len(earlier)-1].GroupID ||
			eventlog.ValidateGroup(distance+1, size) != nil {
			break
		}
		if member.GroupID == eventlog.FormatGeneratedID(prefix, counter-int64(distance)) {
			groupID = member.GroupID
		}
	}
	return groupID
}
