package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/report"
)

// ChildCommandName is the subcommand of this program that must call RunChild.
//
// The parent writes a childInput to the child's input. The child writes one byte when it
// is ready, reads the start time, runs and checks its share, writes its report and exits.
const ChildCommandName = "generator"

// childGroup runs each assignment in a child process.
type childGroup struct {
	parent      *run
	assignments []assignment
	children    []*child
}

type childInput struct {
	Config     Config
	Assignment assignment
}

type child struct {
	*exec.Cmd
	input  *json.Encoder
	output io.Reader
	report report.Report
}

func (g *childGroup) prepare(ctx context.Context) error {
	for index := range g.assignments {
		if err := g.startChild(index); err != nil {
			return fmt.Errorf("start %v: %w", g.assignments[index].Share, err)
		}
	}
	return g.waitForChildren(ctx, func(c *child) error {
		if _, err := c.output.Read(make([]byte, 1)); err != nil {
			return errors.Join(err, c.Wait())
		}
		return nil
	})
}

func (g *childGroup) startChild(index int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	config := *g.parent.config
	for _, path := range []*string{&config.HistoryPath, &config.CPUProfilePath, &config.HeapProfilePath} {
		if *path != "" {
			*path += fmt.Sprintf(".%d", index)
		}
	}

	c := &child{Cmd: cluster.NewChildCommand(executable, ChildCommandName)}
	c.Env = append(c.Environ(), fmt.Sprintf("GOMAXPROCS=%d", g.assignments[index].Share.CoreCount))
	input, inputErr := c.StdinPipe()
	output, outputErr := c.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	c.input, c.output, c.Stderr = json.NewEncoder(input), output, os.Stderr
	if err := c.Start(); err != nil {
		return err
	}
	g.children = append(g.children, c)
	return c.input.Encode(childInput{config, g.assignments[index]})
}

// waitForChildren kills all children if wait fails for one or ctx ends.
func (g *childGroup) waitForChildren(ctx context.Context, wait func(*child) error) error {
	defer context.AfterFunc(ctx, g.killChildren)()
	var group errgroup.Group
	for index, c := range g.children {
		group.Go(func() error {
			err := wait(c)
			if err != nil {
				g.parent.abort(fmt.Errorf("%v: %w", g.assignments[index].Share, err))
			}
			return err
		})
	}
	return group.Wait()
}

func (g *childGroup) run(ctx context.Context, startTime time.Time) error {
	return g.waitForChildren(ctx, func(c *child) error {
		return errors.Join(c.input.Encode(startTime), json.NewDecoder(c.output).Decode(&c.report), c.Wait())
	})
}

func (g *childGroup) finish(server *report.Report) (*report.Report, error) {
	for _, c := range g.children {
		server.Merge(&c.report)
	}
	return server, nil
}

func (g *childGroup) killChildren() {
	for _, c := range g.children {
		_ = c.Process.Kill() // It fails only if the child has already exited.
	}
}

func (g *childGroup) close() {
	g.killChildren()
	for _, c := range g.children {
		_ = c.Wait() // run has reported the exits that matter.
	}
}

// RunChild is the child's side of a run with several local generator processes.
func RunChild(ctx context.Context, input io.Reader, output io.Writer, logger *slog.Logger) (err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var work childInput
	decoder := json.NewDecoder(input)
	if err := decoder.Decode(&work); err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	share := &work.Assignment.Share
	r := &run{config: &work.Config, logger: logger.With("process", fmt.Sprintf("%d.%d", share.Index, share.ProcessIndex)), abort: abort}
	if r.workload, err = r.config.loadWorkload(); err != nil {
		return err
	}
	if r.endpoint, err = newEndpoint(&r.config.Target); err != nil {
		return err
	}
	stopProfile, err := startCPUProfile(r.config.CPUProfilePath)
	if err != nil {
		return err
	}
	defer stopProfile()
	g := newGenerator(r, work.Assignment)
	result, err := r.runWithinMemory(ctx, func() (*report.Report, error) { return g.runForParent(ctx, decoder, output) })
	if err != nil || result == nil {
		return err
	}
	return json.NewEncoder(output).Encode(result)
}

// runForParent returns no report after a preload alone.
func (g *generator) runForParent(ctx context.Context, input *json.Decoder, output io.Writer) (*report.Report, error) {
	defer g.close()
	if err := g.prepare(ctx); err != nil {
		return nil, err
	}
	var startTime time.Time
	if _, err := output.Write([]byte{'\n'}); err != nil || g.config.IsPreloadOnly {
		return nil, err
	}
	if err := input.Decode(&startTime); err != nil {
		return nil, fmt.Errorf("read start time: %w", err)
	}
	if err := g.run(ctx, startTime); err != nil {
		return nil, context.Cause(ctx)
	}
	return g.check()
}
