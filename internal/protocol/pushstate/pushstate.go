// Package pushstate gives events without an ID one that survives an interrupted push.
//
// A push stores its random IDs, each with a digest of its event, before it sends anything.
// A later push that resumes it takes over the stored IDs of equal events, each at most once,
// so the cluster recognizes those that it has. Any number of processes may share a directory.
package pushstate

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/gofrs/flock"

	"github.com/wistera/lineal/internal/base/filelock"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Digest identifies the content of an event.
type Digest [16]byte

func hashBytes(content []byte) Digest {
	sum := sha256.Sum256(content)
	return Digest(sum[:])
}

// ID is a random event ID.
type ID [16]byte

func (id ID) String() string { return strings.TrimRight(base32.StdEncoding.EncodeToString(id[:]), "=") }

// Line describes one event of the input.
type Line struct {
	digest   Digest
	clientID unique.Handle[string]
	NeedsID  bool
}

// DescribeLine returns equal results for events that differ only in their non-empty IDs.
func DescribeLine(event eventlog.Event) Line {
	needsID := event.ID == ""
	event.ID = ""
	return Line{hashBytes(eventlog.AppendRecord(nil, &event)), unique.Make(event.ClientID), needsID}
}

// Push describes a run of the command.
type Push struct {
	StoreID string
	URLs    []string
	Lines   []Line
	// Path is that of the input, if it is a named regular file.
	Path string
	// IsFromFlags is true if the event was given as flags.
	IsFromFlags bool
	// HasAnyEvent reports whether the store has one of at most eventlog.MaxPushEventCount events.
	HasAnyEvent func(clientID string, ids []string) (bool, error)
}

// State holds the IDs of a running push.
type State struct {
	push              Push
	directory, prefix string
	own               stateFile
	// overlapsByPath has the files that existed at Begin, except those that are known to be of another cluster.
	overlapsByPath map[string]overlap
	// isTaken has the IDs that came from interrupted pushes.
	isTaken map[ID]bool
	// lock keeps other pushes from taking the IDs. It and handle are nil if there are none.
	lock   *filelock.Lock
	handle *os.File
}

// New draws an ID for each line that needs one.
func New(push Push) *State {
	state := &State{push: push, own: stateFile{header: header{Path: push.Path}, entries: make([]entry, len(push.Lines))}}
	for _, url := range push.URLs {
		state.own.header.URLs = append(state.own.header.URLs, hashBytes([]byte(strings.TrimRight(strings.TrimSpace(url), "/"))))
	}
	for index, line := range push.Lines {
		if state.own.entries[index].digest = line.digest; line.NeedsID {
			rand.Read(state.own.entries[index].id[:])
		}
	}
	return state
}

// GetID returns the ID of a line that needs one.
func (s *State) GetID(lineIndex int) ID { return s.own.entries[lineIndex].id }

// Begin replaces IDs with those of the interrupted pushes in directory that it resumes, and stores all of them there.
func (s *State) Begin(directory string) error {
	s.directory, s.prefix = directory, fmt.Sprintf("%.16x-", sha256.Sum256([]byte(s.push.StoreID)))
	if !s.own.hasIDs() {
		if _, err := os.Stat(directory); err != nil {
			return nil // There is nothing to store, and no push to supersede.
		}
	} else if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return s.updateInterrupted(func(interrupted []*stateFile) error {
		changed, err := s.takeIDs(interrupted)
		if err == nil && s.own.hasIDs() {
			err = s.createFile()
		}
		// A crash before this point leaves an ID in two files, but never in none.
		for _, file := range changed {
			if err == nil {
				err = file.save()
			}
		}
		return err
	})
}

func (s *State) updateInterrupted(update func([]*stateFile) error) error {
	directoryLock := flock.New(filepath.Join(s.directory, "LOCK"), flock.SetFlag(os.O_RDWR|os.O_CREATE))
	if err := directoryLock.Lock(); err != nil {
		return err
	}
	defer directoryLock.Close()
	interrupted, err := readInterrupted(s.directory, s.prefix)
	if err != nil {
		return err
	}
	return update(interrupted)
}

func (s *State) createFile() (err error) {
	s.own.path = filepath.Join(s.directory, fmt.Sprintf("%s%020d-%.8s%s", s.prefix, time.Now().UnixNano(), rand.Text(), fileSuffix))
	if err = s.own.save(); err == nil {
		s.lock, err = filelock.TryAcquire(s.own.path)
	}
	if err == nil {
		s.handle, err = os.OpenFile(s.own.path, os.O_RDWR, 0)
	}
	return err
}

// RecordProgress notes that the results of the first lineCount lines were reported, and that more lines follow.
func (s *State) RecordProgress(lineCount int) error {
	s.own.progress.FinishedCount = uint64(lineCount)
	return s.writeProgress()
}

func (s *State) writeProgress() error {
	if s.handle == nil {
		return nil
	}
	_, err := s.handle.WriteAt(s.own.progress.encode(), 0)
	return err
}

// ReplaceRefusedID draws and stores another ID for a line whose ID the store has refused for good. It
// reports false unless that ID came from an interrupted push, whose token may have had fewer rights.
func (s *State) ReplaceRefusedID(lineIndex int) (isReplaced bool, err error) {
	id := &s.own.entries[lineIndex].id
	if !s.isTaken[*id] {
		return false, nil
	}
	rand.Read(id[:])
	return true, s.writeEntries(lineIndex, lineIndex+1)
}

// DiscardDrawnIDs follows the refusal of the batch that starts at firstIndex. No request can commit the
// IDs that this push drew from there on, and a rerun would need a request to replace each refused one.
func (s *State) DiscardDrawnIDs(firstIndex int) error {
	if s.handle == nil {
		return nil
	}
	for index := firstIndex; index < len(s.own.entries); index++ {
		if id := &s.own.entries[index].id; !s.isTaken[*id] {
			*id = ID{}
		}
	}
	return s.writeEntries(firstIndex, len(s.own.entries))
}

// writeEntries overwrites a range of the entries, with which the file ends.
func (s *State) writeEntries(startIndex, endIndex int) error {
	_, err := s.handle.Seek(-int64((len(s.own.entries)-startIndex)*entrySize), io.SeekEnd)
	if err == nil {
		_, err = s.handle.Write(appendEntries(nil, s.own.entries[startIndex:endIndex]))
	}
	return cmp.Or(err, s.handle.Sync())
}

// ExitWithSuccess follows the last result, and returns only on an error. It gives up the IDs as late as
// possible: a kill between that and the exit looks like a failure to the user, and like a success to the rerun.
func (s *State) ExitWithSuccess() error {
	if err := s.complete(overwriteAndExit); err != nil {
		return err
	}
	os.Exit(0)
	return nil
}

func (s *State) complete(overwriteAndExit func(*os.File, []byte)) error {
	if len(s.overlapsByPath) > 0 {
		if err := s.updateInterrupted(s.supersedeFiles); err != nil {
			return err
		}
	}
	if s.handle == nil {
		return nil
	}
	s.own.progress.IsReported, s.own.progress.ExitingBoot = true, readBootDigest()
	if err := cmp.Or(s.writeProgress(), s.handle.Sync()); err != nil {
		return err
	}
	// The next push deletes the file, which would take too long here.
	s.own.progress.ExitingBoot = Digest{}
	overwriteAndExit(s.handle, s.own.progress.encode())
	return s.writeProgress()
}

func (s *State) supersedeFiles(interrupted []*stateFile) (err error) {
	for _, file := range interrupted {
		shared, isEarlier := s.overlapsByPath[file.path]
		if !isEarlier {
			continue
		}
		file.header.IsSuperseded = true
		file.header.IsContinued = file.header.IsContinued || shared.isSameFile || (shared.sharedUnfinishedCount > 0 && shared.hasMostLines())
		if shared.isRemainder() {
			file.entries = nil
		}
		if saveError := file.save(); !errors.Is(saveError, fs.ErrNotExist) {
			err = cmp.Or(err, saveError)
		}
	}
	return err
}

// Close leaves the IDs to a later push.
func (s *State) Close() {
	if s.handle != nil {
		_ = s.handle.Close() // A lost progress is safe.
	}
	if s.lock != nil {
		s.lock.Release()
	}
}

func (s *State) sharesURL(file *stateFile) bool {
	return len(file.header.URLs) == 0 || slices.ContainsFunc(file.header.URLs, func(url Digest) bool { return slices.Contains(s.own.header.URLs, url) })
}
