package snapshotstore

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const (
	// GracePeriod is how long a part outlives its upload or its last manifest. A poor link
	// needs about half of it for a view of 30 MB.
	GracePeriod     = 10 * time.Minute
	maxVersionCount = 4

	storeIDName     = "store"
	manifestPrefix  = "manifest-"
	temporaryPrefix = "temporary-"
	checksumSize    = 8
)

// The data directory may be shared, so only these names are deleted.
var (
	storeDirectoryPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
	storeFilePattern      = regexp.MustCompile(`^([0-9a-f]{64}|` + storeIDName + `|(` + manifestPrefix + `|` + temporaryPrefix + `)-?\d+)$`)
)

// Store is the directory of all snapshots.
type Store struct {
	directory string
	// mutex keeps RemoveUnused from deleting the parts of a manifest that is being published.
	mutex sync.RWMutex
}

// New returns a Store. Its directory is created with the first file.
func New(directory string) *Store { return &Store{directory: directory} }

func (s *Store) getDirectory(storeID string) string {
	hash := sha256.Sum256([]byte(storeID))
	return filepath.Join(s.directory, hex.EncodeToString(hash[:]))
}

func getManifestName(reducerVersion int) string { return fmt.Sprint(manifestPrefix, reducerVersion) }

// readFile returns nil if the file is missing or damaged.
func readFile(directory, name string) []byte {
	path := filepath.Join(directory, name)
	data, err := os.ReadFile(path)
	if size := len(data) - checksumSize; err == nil && size >= 0 && xxh3.Hash(data[:size]) == binary.LittleEndian.Uint64(data[size:]) {
		return data[:size]
	}
	if !errors.Is(err, fs.ErrNotExist) {
		_ = os.Remove(path) // The next publication then replaces it.
	}
	return nil
}

func writeFile(directory, name string, data []byte) error {
	file, err := os.CreateTemp(directory, temporaryPrefix)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		_, err = file.Write(binary.LittleEndian.AppendUint64(nil, xxh3.Hash(data)))
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), filepath.Join(directory, name))
}

func (s *Store) writeStoreFile(storeID, name string, data []byte) error {
	directory := s.getDirectory(storeID)
	if readFile(directory, storeIDName) == nil {
		if err := errors.Join(os.MkdirAll(directory, 0o700), writeFile(directory, storeIDName, []byte(storeID))); err != nil {
			return err
		}
	}
	return writeFile(directory, name, data)
}

// WritePart stores verified gzip data.
func (s *Store) WritePart(storeID string, id viewsnapshot.PartID, data []byte) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.writeStoreFile(storeID, id.String(), data)
}

// CheckWritable fails if the store's directory accepts no file.
func (s *Store) CheckWritable(storeID string) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.writeStoreFile(storeID, storeIDName, []byte(storeID))
}

// ReadPart returns nil if the part is missing.
func (s *Store) ReadPart(storeID string, id viewsnapshot.PartID) []byte {
	return readFile(s.getDirectory(storeID), id.String())
}

// storedManifest has the generation, because the hash of a cursor covers neither topics nor commit times.
type storedManifest struct {
	viewsnapshot.Manifest
	// Generation is 0 in the files of 0.4.0 and earlier.
	Generation eventlog.StoreGeneration `json:"generation,omitzero"`
}

// ReadManifest returns nil if the reducer version has no snapshot in the generation of log.
func (s *Store) ReadManifest(log eventlog.LogID, reducerVersion int) *viewsnapshot.Manifest {
	stored := readManifest(s.getDirectory(log.StoreID), getManifestName(reducerVersion))
	if stored == nil || stored.Generation != 0 && stored.Generation != log.Generation {
		return nil
	}
	return &stored.Manifest
}

func readManifest(directory, name string) *storedManifest {
	manifest := new(storedManifest)
	if json.Unmarshal(readFile(directory, name), manifest) != nil {
		return nil
	}
	return manifest
}

// Publish replaces the snapshot of the manifest's reducer version, unless parts are missing.
func (s *Store) Publish(now time.Time, log eventlog.LogID, manifest *viewsnapshot.Manifest) (missing []viewsnapshot.PartID, err error) {
	storeID := log.StoreID
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if missing = s.renewParts(now, storeID, manifest); len(missing) > 0 {
		return missing, nil
	}
	if previous := s.ReadManifest(log, manifest.ReducerVersion); previous != nil {
		s.renewParts(now, storeID, previous)
	}
	data, err := json.Marshal(storedManifest{*manifest, log.Generation})
	if err != nil {
		return nil, err
	}
	return nil, s.writeStoreFile(storeID, getManifestName(manifest.ReducerVersion), data)
}

// renewParts starts a new GracePeriod for the parts of manifest.
func (s *Store) renewParts(now time.Time, storeID string, manifest *viewsnapshot.Manifest) (missing []viewsnapshot.PartID) {
	directory := s.getDirectory(storeID)
	for _, part := range manifest.Parts {
		if os.Chtimes(filepath.Join(directory, part.ID.String()), now, now) != nil {
			missing = append(missing, part.ID)
		}
	}
	return missing
}

// RemoveUnused deletes old reducer versions, parts without a manifest, and the stores for which isObsolete holds.
func (s *Store) RemoveUnused(now time.Time, isObsolete func(storeID string) bool) (failures error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if entry.IsDir() && storeDirectoryPattern.MatchString(entry.Name()) {
			failures = errors.Join(failures, s.cleanDirectory(now, filepath.Join(s.directory, entry.Name()), isObsolete))
		}
	}
	return failures
}

func (s *Store) cleanDirectory(now time.Time, directory string, isObsolete func(storeID string) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, err := os.ReadDir(directory)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && storeFilePattern.MatchString(entry.Name()) {
			files = append(files, info)
		}
	}
	if storeID := readFile(directory, storeIDName); storeID == nil && len(files) < len(entries) {
		return err // Nothing shows that a node created this directory.
	} else if storeID == nil || isObsolete(string(storeID)) {
		return os.RemoveAll(directory)
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	isUsed, versionCount := map[string]bool{storeIDName: true}, 0
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), manifestPrefix) || versionCount == maxVersionCount {
			continue
		}
		if manifest := readManifest(directory, file.Name()); manifest != nil {
			versionCount++
			isUsed[file.Name()] = true
			for _, part := range manifest.Parts {
				isUsed[part.ID.String()] = true
			}
		}
	}
	for _, file := range files {
		if !isUsed[file.Name()] && now.Sub(file.ModTime()) >= GracePeriod {
			err = errors.Join(err, os.Remove(filepath.Join(directory, file.Name())))
		}
	}
	return err
}
