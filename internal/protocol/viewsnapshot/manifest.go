package viewsnapshot

import (
	"fmt"
	"math"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// FormatVersion is the version of manifests and parts.
	FormatVersion = 1
	// MaxPartCount bounds the parts of a Manifest, and MaxManifestSize its JSON, in bytes.
	MaxPartCount    = 1 << 14
	MaxManifestSize = 2 << 20
)

// Manifest describes one snapshot.
type Manifest struct {
	Format         int             `json:"format"`
	ReducerVersion int             `json:"reducer_version"`
	Cursor         eventlog.Cursor `json:"cursor"`
	// EventSize is the mean number of bytes that an event of the log takes to download.
	EventSize int        `json:"event_size"`
	Parts     []PartInfo `json:"parts"`
}

// PartInfo names a part. Size is its compressed length for the publisher, and may differ on a node.
type PartInfo struct {
	ID   PartID `json:"id"`
	Size int    `json:"size"`
}

// Validate checks everything that does not depend on the store.
func (m *Manifest) Validate() error {
	switch {
	case m.Format != FormatVersion:
		return fmt.Errorf("snapshot format is %d, expected %d: %w", m.Format, FormatVersion, eventlog.ErrInvalid)
	case m.ReducerVersion < 1 || m.Cursor.Seq == 0 || m.EventSize < 1 || m.EventSize > math.MaxInt32:
		return fmt.Errorf("snapshot has reducer_version %d, cursor seq %d and event_size %d, expected positive numbers: %w",
			m.ReducerVersion, m.Cursor.Seq, m.EventSize, eventlog.ErrInvalid)
	case len(m.Parts) > MaxPartCount:
		return fmt.Errorf("snapshot has %d parts, maximum %d: %w", len(m.Parts), MaxPartCount, eventlog.ErrTooLarge)
	}
	for _, part := range m.Parts {
		if part.Size < 1 || part.Size > MaxCompressedSize {
			return fmt.Errorf("part %s has size %d, expected 1 to %d: %w", part.ID, part.Size, MaxCompressedSize, eventlog.ErrInvalid)
		}
	}
	return nil
}
