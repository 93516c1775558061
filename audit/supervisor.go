package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// deviceSupervisor runs the successive processes of one device. Its actor's
// observer is the latest process.
type deviceSupervisor struct {
	*actor
	history             *history
	clientID, directory string
	streamCursor        string
	profile             deviceProfile
	// getExecutable returns the build of the audit, and so of the SDK, for the next process.
	getExecutable func() (string, error)
}

// copyTo returns a supervisor of a copy of the storage. No process may be running.
func (s *deviceSupervisor) copyTo(directory string) (*deviceSupervisor, error) {
	copied, actor := *s, *s.actor
	copied.actor, copied.directory = &actor, directory
	return &copied, replaceDirectory(directory, s.directory)
}

// runWithFaults kills the device, restores it from backups, and replaces clone
// by copies of it, which then run beside it.
func (s *deviceSupervisor) runWithFaults(loadContext, ctx context.Context, clone *deviceSupervisor) error {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	var backup *deviceSupervisor
	for loadContext.Err() == nil {
		var err error
		switch choice := s.random.IntN(8); {
		case backup == nil || choice == 0 && s.profile != profileSnapshot: // the empty backup gives a long backlog
			backup, err = s.copyTo(s.directory + ".backup")
		case choice <= 1:
			err = s.restoreFrom(backup)
		case choice < 4:
			err = clone.restoreFrom(s)
		}
		if err != nil {
			return err
		}
		cloneResult := make(chan error, 1)
		go func() { cloneResult <- clone.runUntilKilled(ctx) }()
		if err := errors.Join(s.runUntilKilled(ctx), <-cloneResult); err != nil {
			return err
		}
	}
	return nil
}

func (s *deviceSupervisor) restoreFrom(source *deviceSupervisor) error {
	s.observer, s.streamCursor = source.observer, source.streamCursor
	return replaceDirectory(s.directory, source.directory)
}

// runUntilKilled lets about a third of the processes close their storage.
func (s *deviceSupervisor) runUntilKilled(ctx context.Context) error {
	var minDuration time.Duration
	if s.profile == profileResident {
		minDuration = minResidentDuration
	}
	ctx, cancel := context.WithTimeout(ctx, minDuration+drawDuration(s.random, 5*time.Second))
	defer cancel()
	return s.runProcess(ctx, deviceConfig{CommitDuration: minDuration + time.Second + drawDuration(s.random, 4*time.Second)})
}

// runProcess kills the process when ctx ends.
func (s *deviceSupervisor) runProcess(ctx context.Context, config deviceConfig) error {
	config.StoreID, config.ClientID, config.URLs, config.Seed = s.storeID, s.clientID, s.urls, s.random.Uint64()
	config.Path, config.StreamCursor, config.Profile = filepath.Join(s.directory, "device.db"), s.streamCursor, s.profile
	encodedConfig, encodeErr := json.Marshal(config)
	executable, err := s.getExecutable()
	if err = errors.Join(encodeErr, err); err != nil {
		return err
	}
	name := fmt.Sprintf("%s@%s", filepath.Base(s.directory), time.Now().Format("15:04:05.000"))
	s.observer = s.history.addObserver(&observer{Name: name, IsDevice: true, Parent: s.observer, IsComplete: config.FinalSeq > 0})

	var output, errorOutput bytes.Buffer
	process := exec.CommandContext(ctx, executable)
	process.Env = append(os.Environ(), deviceVariable+"="+string(encodedConfig))
	process.Stdout, process.Stderr = &output, &errorOutput
	if err := process.Run(); err != nil && (ctx.Err() == nil || errorOutput.Len() > 0) {
		s.addFailure("device process: %v: %.2000s", err, errorOutput.Bytes())
	}
	for line := range bytes.Lines(output.Bytes()) {
		var record record
		if !bytes.HasSuffix(line, []byte("\n")) {
			break // killed in the middle of a write
		}
		if err := json.Unmarshal(line, &record); err != nil {
			return fmt.Errorf("decode record of %s: %w", name, err)
		}
		if record.Kind == kindMessage {
			s.streamCursor = record.Text
		}
		s.Records = append(s.Records, record)
	}
	return nil
}
