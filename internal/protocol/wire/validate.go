package wire

import (
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ValidateMessage checks the events in a Push or Replay from clientID. Errors
// wrap eventlog.ErrInvalid or eventlog.ErrTooLarge.
func ValidateMessage(clientID string, message *ClientMessage) error {
	versions := message.getVersions()
	if len(versions) > eventlog.MaxPushEventCount {
		return fmt.Errorf("push has %d events, maximum %d: %w", len(versions), eventlog.MaxPushEventCount, eventlog.ErrTooLarge)
	}
	size := 0
	for _, version := range versions {
		if size += version.getSize(); size > eventlog.MaxPushSize {
			return fmt.Errorf("push has more than %d bytes: %w", eventlog.MaxPushSize, eventlog.ErrTooLarge)
		}
		if err := validateVersion(clientID, version); err != nil {
			return fmt.Errorf("chain index %d: %w", version.GetChainIndex(), err)
		}
	}
	return nil
}

func validateVersion(clientID string, version *Version) error {
	record, err := version.DecodeRecord()
	if err != nil {
		return err
	}
	if version.GetRefusal() != "" {
		return fmt.Errorf("only a node may set refusal: %w", eventlog.ErrInvalid)
	}
	if record.ClientID != clientID {
		return fmt.Errorf("record has client_id %.256q, expected %q: %w", record.ClientID, clientID, eventlog.ErrInvalid)
	}
	if err := version.GetOriginalScope().Decode().Validate(); err != nil {
		return err
	}
	if record.IsTombstone() && record.Type == "" && len(record.Topics) == 0 {
		return record.ValidateIdentity()
	}
	return record.Validate()
}
