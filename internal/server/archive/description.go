package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const (
	// FormatVersion covers all objects. Version 1 had only full backups, as files of pages.
	FormatVersion = 2
	// DescriptionKey is the object that holds the Description.
	DescriptionKey = "manifest.json"

	partitionsPrefix = "partitions/"
	probeKey         = "probe"
)

// ErrNotOwner means that an archive belongs to another cluster, or is a backup.
var ErrNotOwner = errors.New("this cluster may not write it")

// Totals counts the content of an archive or of a part of it.
type Totals struct {
	// StoreCount excludes the deleted stores.
	StoreCount        uint64 `json:"store_count"`
	DeletedStoreCount uint64 `json:"deleted_store_count"`
	EventCount        uint64 `json:"event_count"`
	TombstoneCount    uint64 `json:"tombstone_count"`
	SizeBytes         uint64 `json:"size_bytes"`
}

// Add increases t.
func (t *Totals) Add(other Totals) {
	t.StoreCount += other.StoreCount
	t.DeletedStoreCount += other.DeletedStoreCount
	t.EventCount += other.EventCount
	t.TombstoneCount += other.TombstoneCount
	t.SizeBytes += other.SizeBytes
}

// Summary describes a backup.
type Summary struct {
	backupwire.Source
	// The backup holds every event that was acknowledged before StartTime. Both are zero in a continuous archive.
	StartTime time.Time `json:"start_time,omitzero"`
	EndTime   time.Time `json:"end_time,omitzero"`
	Totals
}

// Description is the root of a continuous archive or of a backup. Its ClusterID is the owner of the former.
type Description struct {
	Summary
	// ID is random, and never changes.
	ID string `json:"id,omitempty"`
	// EmptyPartitions lists the partitions for which a backup has no manifest.
	EmptyPartitions []uint64 `json:"empty_partitions,omitempty"`
	// Files holds the partitions of a backup of version 1.
	Files []File `json:"files,omitempty"`

	FormatVersion int `json:"-"`
	objectVersion string
}

// File describes one partition of a backup of version 1.
type File struct {
	Name   string `json:"name"`
	SHA256 string `json:"sha256"`
	Totals
}

// IsBackup reports whether d describes a finished copy, which no cluster writes.
func (d *Description) IsBackup() bool { return !d.EndTime.IsZero() }

type descriptionObject struct {
	FormatVersion int `json:"format_version"`
	// SHA256 covers Content without insignificant whitespace.
	SHA256  string          `json:"sha256"`
	Content json.RawMessage `json:"backup"`
}

func hashJSON(value json.RawMessage) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, value) // A malformed value gives a hash that does not match.
	hash := sha256.Sum256(compact.Bytes())
	return hex.EncodeToString(hash[:])
}

// ReadDescription returns the verified description of the archive in bucket.
func ReadDescription(ctx context.Context, bucket objectstore.Bucket) (*Description, error) {
	data, version, err := bucket.Get(ctx, DescriptionKey)
	if err != nil {
		return nil, err
	}
	var object descriptionObject
	description := &Description{objectVersion: version}
	switch err = json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &object); {
	case err != nil:
	case object.FormatVersion < 1 || object.FormatVersion > FormatVersion:
		return nil, fmt.Errorf("%s has format version %d, expected 1 to %d", bucket.Locate(DescriptionKey), object.FormatVersion, FormatVersion)
	case hashJSON(object.Content) != object.SHA256:
		err = fmt.Errorf("SHA-256 is %s, expected %s", hashJSON(object.Content), object.SHA256)
	default:
		err = json.Unmarshal(object.Content, description)
	}
	// The hash does not cover the version.
	if err == nil && (description.PartitionCount < 1 || (object.FormatVersion == 1) != (description.ID == "")) {
		err = fmt.Errorf("the content does not have format version %d", object.FormatVersion)
	}
	if err != nil {
		return nil, newDamageError(bucket, DescriptionKey, err)
	}
	if description.FormatVersion = object.FormatVersion; description.ID == "" {
		description.ID = object.SHA256
	}
	return description, nil
}

// WriteDescription creates description, or replaces the version that ReadDescription has returned it from.
func WriteDescription(ctx context.Context, bucket objectstore.Bucket, description *Description) error {
	if description.FormatVersion = FormatVersion; description.ID == "" {
		description.ID = rand.Text()
	}
	data, err := json.Marshal(description)
	if err == nil {
		data, err = json.MarshalIndent(descriptionObject{FormatVersion, hashJSON(data), data}, "", "  ")
	}
	if err == nil {
		description.objectVersion, err = bucket.Replace(ctx, DescriptionKey, append(data, '\n'), description.objectVersion)
	}
	return err
}

func newDamageError(bucket objectstore.Bucket, key string, cause error) error {
	return fmt.Errorf("%s is damaged (%w): %w", bucket.Locate(key), cause, eventlog.ErrCorrupt)
}

// IsDamage reports whether err concerns the content of an object, and not the access to it.
func IsDamage(err error) bool {
	return errors.Is(err, eventlog.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound)
}
