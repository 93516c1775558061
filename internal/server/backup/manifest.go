// Package backup copies a running cluster into a directory, and a directory into a
// cluster. docs/backup.md describes the guarantees and the format.
//
// A directory is a backup only once it has a manifest, which is written last. Every
// byte of it is covered by a checksum. Memory depends on Options.Parallelism, not on
// the size of the data.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

const (
	// FormatVersion is the version of the manifest and the partition files.
	FormatVersion = 1
	// ManifestName is the file whose presence marks a backup as complete.
	ManifestName = "manifest.json"
)

// Totals counts the content of a backup or of a part of it.
type Totals struct {
	// StoreCount excludes the deleted stores.
	StoreCount        uint64 `json:"store_count"`
	DeletedStoreCount uint64 `json:"deleted_store_count"`
	EventCount        uint64 `json:"event_count"`
	TombstoneCount    uint64 `json:"tombstone_count"`
	// SizeBytes is the size of the partition files.
	SizeBytes uint64 `json:"size_bytes"`
}

func (t *Totals) add(other Totals) {
	t.StoreCount += other.StoreCount
	t.DeletedStoreCount += other.DeletedStoreCount
	t.EventCount += other.EventCount
	t.TombstoneCount += other.TombstoneCount
	t.SizeBytes += other.SizeBytes
}

// Summary describes a backup.
type Summary struct {
	backupwire.Source
	// The backup holds every event that was acknowledged before StartTime.
	StartTime time.Time `json:"start_time"`
	EndTime   time.Time `json:"end_time"`
	Totals
}

// Manifest lists the files of a complete backup.
type Manifest struct {
	Summary
	// Files omits the partitions without stores.
	Files []File `json:"files"`
	// ID is the manifest's checksum. Only ReadManifest sets it.
	ID string `json:"-"`
}

// File describes the file of one partition.
type File struct {
	Name   string `json:"name"`
	SHA256 string `json:"sha256"`
	Totals
}

// manifestFile is the content of ManifestName.
type manifestFile struct {
	FormatVersion int `json:"format_version"`
	// SHA256 covers Backup without insignificant whitespace.
	SHA256 string          `json:"sha256"`
	Backup json.RawMessage `json:"backup"`
}

func hashJSON(value json.RawMessage) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, value) // A malformed value gives a hash that does not match.
	hash := sha256.Sum256(compact.Bytes())
	return hex.EncodeToString(hash[:])
}

// writeManifest requires the partition files to be synced.
func writeManifest(directory string, manifest *Manifest) error {
	content, err := json.Marshal(manifest)
	if err == nil {
		content, err = json.MarshalIndent(manifestFile{FormatVersion, hashJSON(content), content}, "", "  ")
	}
	if err == nil {
		err = atomicfile.SyncDirectory(directory)
	}
	if err != nil {
		return err
	}
	// Only a readable directory can be synced, and the parent may belong to another user.
	if err := atomicfile.SyncDirectory(filepath.Join(directory, "..")); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return atomicfile.Replace(filepath.Join(directory, ManifestName), append(content, '\n'))
}

// ReadManifest returns the verified manifest of the backup in directory.
func ReadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, ManifestName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a complete backup: %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	var file manifestFile
	manifest := &Manifest{}
	switch err = json.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), &file); {
	case err != nil:
	case file.FormatVersion != FormatVersion:
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, file.FormatVersion, FormatVersion)
	case hashJSON(file.Backup) != file.SHA256:
		err = fmt.Errorf("SHA-256 is %s, expected %s", hashJSON(file.Backup), file.SHA256)
	default:
		manifest.ID, err = file.SHA256, json.Unmarshal(file.Backup, manifest)
	}
	for _, listed := range manifest.Files {
		if !filepath.IsLocal(listed.Name) {
			err = fmt.Errorf("file name %q is outside the directory", listed.Name)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged (%w): %w", path, err, eventlog.ErrCorrupt)
	}
	return manifest, nil
}
