package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// deviceSupervisor runs the successive processes of one device. Its actor's
// observer is the latest process.
type deviceSupervisor struct {
	*actor
	history   *history
	directory string
	// config has what all processes share.
	config deviceConfig
	// streamCursor is the last one of the process streamObserver.
	streamCursor   string
	streamObserver *observer
	// getCommand returns the program, and so the SDK, of the next process.
	getCommand func() []string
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
		case backup == nil || choice == 0 && s.config.Profile != profileSnapshot: // the empty backup gives a long backlog
			backup, err = s.copyTo(s.directory + ".backup")
		case choice <= 1:
			streamObserver, streamCursor := s.streamObserver, s.streamCursor
			// An app can keep its cursor outside the storage. Its stream then has events that the storage lacks.
			if err = s.restoreFrom(backup); s.random.IntN(2) == 0 && !strings.HasPrefix(s.config.ClientID, oldSDKPrefix) {
				s.streamObserver, s.streamCursor = streamObserver, streamCursor
			}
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
	s.observer, s.streamObserver, s.streamCursor = source.observer, source.streamObserver, source.streamCursor
	return replaceDirectory(s.directory, source.directory)
}

// runUntilKilled lets about a third of the processes close their storage.
func (s *deviceSupervisor) runUntilKilled(ctx context.Context) error {
	var minDuration time.Duration
	if s.config.Profile == profileResident {
		minDuration = minResidentDuration
	}
	timeout := minDuration + drawDuration(s.random, 5*time.Second)
	if strings.HasPrefix(s.config.ClientID, typeScriptPrefix) {
		timeout += nodeJSStartDuration
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.runProcess(ctx, minDuration+time.Second+drawDuration(s.random, 4*time.Second), 0)
}

// runProcess kills the process when ctx ends.
func (s *deviceSupervisor) runProcess(ctx context.Context, commitDuration time.Duration, finalSeq uint64) (err error) {
	config, command := s.config, s.getCommand()
	config.CommitDuration, config.FinalSeq, config.Seed = commitDuration, finalSeq, s.random.Uint64()
	config.Path, config.StreamCursor = filepath.Join(s.directory, "device.db"), s.streamCursor
	var input io.Reader
	if strings.HasPrefix(config.ClientID, typeScriptPrefix) {
		if input, err = config.encodeCommits(); err != nil {
			return err
		}
	}
	s.observer = s.history.addObserver(&observer{
		Name: fmt.Sprintf("%s@%s", filepath.Base(s.directory), time.Now().Format("15:04:05.000")), ClientID: config.ClientID,
		IsDevice: true, HasChangingTopics: config.Profile.hasTopics(), Parent: s.observer, StreamParent: s.streamObserver, IsComplete: finalSeq > 0,
	})
	s.streamObserver = s.observer
	err = s.recordProcess(ctx, command, config, input)
	for _, record := range s.Records {
		if record.Kind == kindMessage {
			s.streamCursor = record.Text
		}
	}
	return err
}

// recordProcess adds the records that command writes, and kills it when ctx ends.
func (o *observer) recordProcess(ctx context.Context, command []string, config deviceConfig, input io.Reader) error {
	encodedConfig, err := json.Marshal(config)
	if err != nil {
		return err
	}
	var output, errorOutput bytes.Buffer
	process := exec.CommandContext(ctx, command[0], command[1:]...)
	process.Env = append(os.Environ(), deviceVariable+"="+string(encodedConfig))
	if config.Credentials != nil {
		process.Env = append(process.Env, "NODE_EXTRA_CA_CERTS="+config.Credentials.CertificatePath)
	}
	process.Stdin, process.Stdout, process.Stderr = input, &output, &errorOutput
	if err := process.Run(); err != nil && (ctx.Err() == nil || errorOutput.Len() > 0) {
		o.addFailure("device process: %v: %.2000s", err, errorOutput.Bytes())
	}
	for line := range bytes.Lines(output.Bytes()) {
		var record record
		if !bytes.HasSuffix(line, []byte("\n")) {
			break // killed in the middle of a write
		}
		if err := json.Unmarshal(line, &record); err != nil {
			return fmt.Errorf("decode record of %s: %w", o.Name, err)
		}
		o.Records = append(o.Records, record)
	}
	return nil
}
