// Package pushstate gives events without an ID one that survives an interrupted push.
//
// A push stores its random IDs, each with a digest of its event, before it sends anything,
// and deletes them once it has reported every result. A later push to the same store takes
// over the stored IDs of equal events, each at most once, so the cluster recognizes those
// that it has. Any number of processes may share a directory.
package pushstate

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/base/filelock"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// A file is named STOREDIGEST-TIME-RANDOM.v1 and holds entries of a digest and an ID.
	fileSuffix = ".v1"
	digestSize = 16
	entrySize  = digestSize + len(ID{})
	retention  = 30 * 24 * time.Hour
)

// Digest identifies the content of an event.
type Digest [digestSize]byte

// ComputeDigest ignores the ID of event.
func ComputeDigest(event eventlog.Event) Digest {
	event.ID = ""
	sum := sha256.Sum256(eventlog.AppendRecord(nil, &event))
	return Digest(sum[:digestSize])
}

// ID is a random event ID.
type ID [16]byte

func (id ID) String() string { return strings.TrimRight(base32.StdEncoding.EncodeToString(id[:]), "=") }

// State holds the IDs of a running push.
type State struct {
	digests []Digest
	// IDs has one element for each digest.
	IDs []ID
	// The file at path is locked while the push runs, so that no other takes its IDs.
	path string
	lock *filelock.Lock
}

// New draws an ID for each of digests.
func New(digests []Digest) *State {
	state := &State{digests: digests, IDs: make([]ID, len(digests))}
	for index := range state.IDs {
		rand.Read(state.IDs[index][:])
	}
	return state
}

// Begin replaces IDs with those that interrupted pushes to storeID left in directory, and stores all of them there.
func (s *State) Begin(directory, storeID string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	directoryLock := flock.New(filepath.Join(directory, "LOCK"), flock.SetFlag(os.O_RDWR|os.O_CREATE))
	if err := directoryLock.Lock(); err != nil {
		return err
	}
	defer directoryLock.Close()
	prefix := fmt.Sprintf("%.16x-", sha256.Sum256([]byte(storeID)))
	interrupted, err := readInterrupted(directory, prefix)
	if err != nil {
		return err
	}
	s.takeIDs(interrupted)

	content := make([]byte, 0, len(s.IDs)*entrySize)
	for index, id := range s.IDs {
		content = append(append(content, s.digests[index][:]...), id[:]...)
	}
	s.path = filepath.Join(directory, fmt.Sprintf("%s%020d-%.8s%s", prefix, time.Now().UnixNano(), rand.Text(), fileSuffix))
	if err := atomicfile.Replace(s.path, content); err != nil {
		return err
	}
	if s.lock, err = filelock.TryAcquire(s.path); err != nil {
		return err
	}
	// A crash before this point leaves an ID in two files, but never in none.
	for _, file := range interrupted {
		if len(file.remaining) == 0 {
			err = cmp.Or(err, os.Remove(file.path))
		} else if len(file.remaining) < len(file.content) {
			err = cmp.Or(err, atomicfile.Replace(file.path, file.remaining))
		}
	}
	return err
}

// interruptedFile is the file of a push that no longer runs. remaining holds the entries that were not taken.
type interruptedFile struct {
	path               string
	content, remaining []byte
}

// readInterrupted returns the unlocked files whose name has prefix, newest first, and deletes expired files.
func readInterrupted(directory, prefix string) (files []*interruptedFile, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range slices.Backward(entries) {
		info, err := entry.Info()
		isExpired := err == nil && time.Since(info.ModTime()) > retention && strings.Contains(entry.Name(), fileSuffix)
		isOfStore := strings.HasPrefix(entry.Name(), prefix) && strings.HasSuffix(entry.Name(), fileSuffix)
		if !isExpired && !isOfStore {
			continue
		}
		file := &interruptedFile{path: filepath.Join(directory, entry.Name())}
		lock, err := filelock.TryAcquire(file.path)
		if err == nil {
			if lock.Release(); isExpired {
				err = os.Remove(file.path)
			} else if file.content, err = os.ReadFile(file.path); err == nil {
				files = append(files, file)
			}
		}
		// The file of a running push is locked, or was deleted just now.
		if err != nil && !errors.Is(err, filelock.ErrLocked) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if len(file.content)%entrySize != 0 {
			return nil, fmt.Errorf("%s has %d bytes, expected a multiple of %d: %w", file.path, len(file.content), entrySize, eventlog.ErrCorrupt)
		}
	}
	return files, nil
}

// takeIDs gives equal events the stored IDs in their order, because a push commits a prefix of its events.
func (s *State) takeIDs(files []*interruptedFile) {
	if len(files) == 0 {
		return
	}
	indexesByDigest, isSeen := map[Digest][]int{}, map[ID]bool{}
	for index, digest := range s.digests {
		indexesByDigest[digest] = append(indexesByDigest[digest], index)
	}
	for _, file := range files {
		for entry := range slices.Chunk(file.content, entrySize) {
			digest, id := Digest(entry[:digestSize]), ID(entry[digestSize:])
			switch indexes := indexesByDigest[digest]; {
			case isSeen[id]:
			case len(indexes) > 0:
				s.IDs[indexes[0]], indexesByDigest[digest] = id, indexes[1:]
			default:
				file.remaining = append(file.remaining, entry...)
			}
			isSeen[id] = true
		}
	}
}

// End deletes the stored IDs if isComplete, and otherwise leaves them to a later push.
func (s *State) End(isComplete bool) error {
	if s.lock == nil {
		return nil
	}
	defer s.lock.Release()
	if !isComplete {
		return nil
	}
	return cmp.Or(os.Remove(s.path), atomicfile.SyncDirectory(filepath.Dir(s.path)))
}
