package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

// listLoadBounds is for writing the input to every replica, which shares the disk with the others.
func (s *session) listLoadBounds() []bound {
	in := s.input
	return []bound{s.boundByDisk(nodeCount * in.compressedSize), s.boundByCores(in.validationTime + nodeCount*in.decompressionTime)}
}

func measureImport(s *session) error {
	in := s.input
	return s.reportJob("import", in.eventCount, func() error { return s.runLineal(nil, "import", storeID, in.path) }, s.checkStores,
		append(s.listLoadBounds(), s.boundByCores(2*in.validationTime+in.compressionTime+nodeCount*in.decompressionTime))...)
}

func measureExport(s *session) error {
	in, path := s.input, s.getPath("export.jsonl")
	defer os.Remove(path)
	var piped digest
	err := s.reportJob("export to a pipe", in.eventCount, func() error { return s.runLineal(&piped, "export", storeID) },
		func() error { return piped.compareWith(&in.text) }, s.boundBySocket(in.text.size, 1), s.boundByCores(in.decompressionTime))
	if err != nil {
		return err
	}
	return s.reportJob("export to a file", in.eventCount, func() error { return s.runLineal(nil, "export", storeID, "--output", path) }, func() error {
		return s.checkLines(path, func(line []byte) []byte { return line })
	}, s.boundByDisk(in.text.size), s.boundByCores(in.decompressionTime))
}

// measureTail writes to a file that is not synced, so that the check is not timed.
func measureTail(s *session) error {
	in := s.input
	file, err := os.Create(s.getPath("tail.jsonl"))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	return s.reportJob("tail", in.eventCount, func() error { return s.runLineal(file, "tail", storeID, "--after-seq=0", "--no-follow") }, func() error {
		return s.checkLines(file.Name(), func(line []byte) []byte {
			return append(line[:max(0, bytes.LastIndex(line, []byte(`,"cursor":`)))], '}')
		})
	}, s.boundBySocket(in.text.size, 1), s.boundByCores(in.decompressionTime))
}

// checkLines compares the lines of a file, each after convert, with the input.
func (s *session) checkLines(path string, convert func(line []byte) []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var actual digest
	err = scanLines(file, func(line []byte) { actual.addLine(convert(line)) })
	return errors.Join(err, actual.compareWith(&s.input.text))
}

func scanLines(source io.Reader, visit func(line []byte)) error {
	lines := bufio.NewScanner(source)
	for lines.Buffer(make([]byte, 1<<20), apiwire.MaxLineSize); lines.Scan(); {
		visit(lines.Bytes())
	}
	return lines.Err()
}

// measureRestart kills all nodes and times their return. Its roofline is that of an election alone.
func measureRestart(s *session) error {
	for _, node := range s.cluster.Nodes() {
		node.Kill()
	}
	return s.reportJob("restart after a kill", 0, func() error {
		for _, node := range s.cluster.Nodes() {
			if err := node.Restart(); err != nil {
				return err
			}
		}
		if err := s.waitUntilReady(); err != nil {
			return err
		}
		_, err := s.api.ReadHead(s.ctx, s.input.getStoreID(0))
		return err
	}, s.checkStores, s.boundByLatency(0, 3, 4))
}

func measureBackupAndRestore(s *session) error {
	in, directory := s.input, s.getPath("backup")
	defer os.RemoveAll(directory)
	verification := s.boundByCores(in.decompressionTime)
	reportCommand := func(name string, check func() error, bounds []bound, arguments ...string) error {
		if err := s.reportJob(name, in.eventCount, func() error { return s.runLineal(nil, arguments...) }, check, bounds...); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	}
	// The check after the restore covers the backup too.
	err := reportCommand("backup", nil, []bound{s.boundByDisk(in.compressedSize), verification}, "backup", directory)
	if err == nil {
		err = reportCommand("restore --dry-run", nil, []bound{verification}, "restore", directory, "--dry-run")
	}
	if err == nil {
		err = s.startCluster()
	}
	if err == nil {
		err = reportCommand("restore", s.checkStores, s.listLoadBounds(), "restore", directory)
	}
	if err == nil {
		err = reportCommand("restore again", nil, []bound{verification}, "restore", directory)
	}
	return err
}
