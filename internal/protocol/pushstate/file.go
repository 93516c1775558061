package pushstate

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/base/filelock"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// A file is named STOREDIGEST-TIME-RANDOM.v2 and holds a progress, a JSON line with a header, and entries.
	fileSuffix = ".v2"
	// Such a file holds only entries.
	releasedFileSuffix = ".v1"
	entrySize          = len(Digest{}) + len(ID{})
	retention          = 30 * 24 * time.Hour
)

// progress is overwritten in place.
type progress struct {
	// FinishedCount counts the lines before the batch that was sent last. Their results were reported.
	FinishedCount uint64
	// IsReported is true once all results were reported.
	IsReported bool
	// ExitingBoot identifies the machine's boot from then until just before the process exits.
	ExitingBoot Digest
}

// hasSucceeded is false for a process that was killed after its last result. After a power loss,
// ExitingBoot proves nothing, because the write that clears it cannot be synced.
func (p progress) hasSucceeded() bool {
	return p.IsReported && (p.ExitingBoot == Digest{} || p.ExitingBoot != readBootDigest())
}

func (p progress) encode() []byte {
	content, _ := binary.Append(nil, binary.LittleEndian, p) // Its size is fixed.
	return content
}

type header struct {
	// URLs holds digests, because a URL may contain a password.
	URLs []Digest `json:"urls"`
	// Path is that of the input file.
	Path string `json:"path"`
	// IsContinued is true once a probable rerun has succeeded: a push of that file, or of most of the lines.
	IsContinued bool `json:"is_continued"`
	// IsSuperseded is true once a later push to a store of this name has succeeded.
	IsSuperseded bool `json:"is_superseded"`
}

// entry stands for one line. Its ID is zero if the line has its own, or if a later push has taken it.
type entry struct {
	digest Digest
	id     ID
}

// stateFile is the content of the file at path.
type stateFile struct {
	path     string
	progress progress
	header   header
	entries  []entry
}

func (f *stateFile) hasIDs() bool {
	return slices.ContainsFunc(f.entries, func(current entry) bool { return current.id != ID{} })
}

// save deletes a file that has no ID left.
func (f *stateFile) save() error {
	if !f.hasIDs() {
		return os.Remove(f.path)
	}
	var content []byte
	if !strings.HasSuffix(f.path, releasedFileSuffix) {
		headerText, _ := json.Marshal(f.header) // Its fields cannot fail.
		content = slices.Concat(f.progress.encode(), headerText, []byte("\n"))
	}
	return atomicfile.Replace(f.path, appendEntries(content, f.entries))
}

func appendEntries(content []byte, entries []entry) []byte {
	content = slices.Grow(content, len(entries)*entrySize)
	for _, current := range entries {
		content = append(append(content, current.digest[:]...), current.id[:]...)
	}
	return content
}

// load reads only the progress unless readsEntries.
func (f *stateFile) load(readsEntries bool) error {
	source, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer source.Close()
	hasHeader := !strings.HasSuffix(f.path, releasedFileSuffix)
	if hasHeader {
		err = binary.Read(source, binary.LittleEndian, &f.progress)
	}
	if !readsEntries {
		return nil // A damaged file of another store is that store's problem.
	}
	content, readError := io.ReadAll(source)
	if err = errors.Join(err, readError); err == nil && hasHeader {
		var headerText []byte
		headerText, content, _ = bytes.Cut(content, []byte("\n"))
		err = json.Unmarshal(headerText, &f.header)
	}
	if err == nil && len(content)%entrySize != 0 {
		err = fmt.Errorf("its entries have %d bytes, expected a multiple of %d: %w", len(content), entrySize, eventlog.ErrCorrupt)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", f.path, err)
	}
	for text := range slices.Chunk(content, entrySize) {
		f.entries = append(f.entries, entry{Digest(text), ID(text[len(Digest{}):])})
	}
	return nil
}

// readInterrupted returns the files of failed and killed pushes whose name has prefix, newest first.
// It deletes all files that have expired or whose push has succeeded. The caller has locked directory.
func readInterrupted(directory, prefix string) (files []*stateFile, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range slices.Backward(entries) {
		info, err := entry.Info()
		isExpired := err == nil && time.Since(info.ModTime()) > retention && strings.Contains(entry.Name(), ".v")
		if suffix := filepath.Ext(entry.Name()); !isExpired && suffix != fileSuffix && suffix != releasedFileSuffix {
			continue
		}
		file, isOfStore := &stateFile{path: filepath.Join(directory, entry.Name())}, strings.HasPrefix(entry.Name(), prefix)
		lock, err := filelock.TryAcquire(file.path)
		if errors.Is(err, filelock.ErrLocked) || errors.Is(err, fs.ErrNotExist) {
			continue // Its push is running.
		} else if err == nil {
			lock.Release()
			err = file.load(false)
		}
		if err == nil && (isExpired || file.progress.hasSucceeded()) {
			err = os.Remove(file.path)
		} else if err == nil && isOfStore {
			err, files = file.load(true), append(files, file)
		}
		if err != nil && isOfStore {
			return nil, err
		}
	}
	return files, nil
}

// MayHaveSavedIDs follows a failed Begin, and reports whether the directory may hold the IDs of
// an interrupted push to the store. It needs no write access.
func (s *State) MayHaveSavedIDs() bool {
	if info, err := os.Stat(s.directory); err != nil || !info.IsDir() {
		return false
	}
	entries, err := os.ReadDir(s.directory)
	return err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		file, suffix := stateFile{path: filepath.Join(s.directory, entry.Name())}, filepath.Ext(entry.Name())
		return strings.HasPrefix(entry.Name(), s.prefix) && (suffix == fileSuffix || suffix == releasedFileSuffix) &&
			(file.load(false) != nil || !file.progress.hasSucceeded())
	})
}
