package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/report"
)

// ChildCommandName is the subcommand of this program that must call RunChild.
//
// The parent writes a childInput to the child's input, true once the child has preloaded, and the start
// time once it has connected, and then the node indexes of each fault.
// The child runs and checks its share, writes childMessages meanwhile, and exits.
const ChildCommandName = "generator"

const (
	childProgressInterval = 2 * time.Second
	// backgroundNiceness gives a thread a third of the usual share of a busy core.
	backgroundNiceness = "5"
)

// childGroup runs each assignment in a child process.
type childGroup struct {
	parent   *run
	children []*child
	// latest holds the last progress of each assignment.
	latest []atomic.Pointer[timedProgress]
}

type timedProgress struct {
	*progress
	time time.Time
}

type childInput struct {
	Config     Config
	Assignment assignment
	Topology   topology
	Placement  *Placement
}

// childMessage has at most one field. Without any, it means that the child has preloaded or connected.
type childMessage struct {
	Progress *progress
	Report   *report.Report
}

type child struct {
	*exec.Cmd
	// inputMutex guards input during the load.
	inputMutex sync.Mutex
	input      *json.Encoder
	// results passes the messages without progress, and is closed at the end of the output.
	results chan *report.Report
	report  *report.Report
}

func newChildGroup(parent *run) *childGroup {
	return &childGroup{parent: parent, latest: make([]atomic.Pointer[timedProgress], len(parent.assignments))}
}

func (g *childGroup) preload(ctx context.Context) error {
	for index, work := range g.parent.assignments {
		if err := g.startChild(index); err != nil {
			return fmt.Errorf("start %v: %w", work.Share, err)
		}
	}
	return g.waitForChildren(ctx, (*child).waitForResult)
}

func (g *childGroup) connect(ctx context.Context) error {
	return g.waitForChildren(ctx, func(c *child) error { return errors.Join(c.input.Encode(true), c.waitForResult()) })
}

func (c *child) writeInput(value any) error {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	return c.input.Encode(value)
}

func (c *child) waitForResult() error {
	var isReceived bool
	if c.report, isReceived = <-c.results; !isReceived {
		return errors.Join(io.ErrUnexpectedEOF, c.Wait())
	}
	return nil
}

func (c *child) readMessages(output io.Reader, latest *atomic.Pointer[timedProgress]) {
	defer close(c.results)
	for decoder := json.NewDecoder(output); ; {
		var message childMessage
		switch {
		case decoder.Decode(&message) != nil:
			return
		case message.Progress != nil:
			latest.Store(&timedProgress{message.Progress, time.Now()})
		default:
			c.results <- message.Report
		}
	}
}

func (g *childGroup) readProgress() *progress {
	total := &progress{Phase: checking, Recent: map[string]*report.Window{}}
	for index := range g.latest {
		latest := cmp.Or(g.latest[index].Load(), &timedProgress{&progress{}, time.Now()})
		if total.merge(latest.progress); latest.Phase == running && time.Since(latest.time) > progressInterval {
			total.SilentCount++
		}
	}
	return total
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

	work, command := g.parent.assignments[index], []string{executable, ChildCommandName}
	if work.IsBackground {
		command = append([]string{"nice", "-n", backgroundNiceness}, command...)
	}
	c := &child{Cmd: cluster.NewChildCommand(command...), results: make(chan *report.Report, 2)}
	c.Env = append(c.Environ(), fmt.Sprintf("GOMAXPROCS=%d", work.Share.CoreCount))
	input, inputErr := c.StdinPipe()
	output, outputErr := c.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	c.input, c.Stderr = json.NewEncoder(input), os.Stderr
	if err := c.Start(); err != nil {
		return err
	}
	g.children = append(g.children, c)
	go c.readMessages(output, &g.latest[index])
	return c.input.Encode(childInput{config, work, g.parent.topology, g.parent.placement})
}

// waitForChildren kills all children if wait fails for one or ctx ends.
func (g *childGroup) waitForChildren(ctx context.Context, wait func(*child) error) error {
	defer context.AfterFunc(ctx, g.killChildren)()
	var group errgroup.Group
	for index, c := range g.children {
		group.Go(func() error {
			err := wait(c)
			if err != nil {
				g.parent.abort(fmt.Errorf("%v: %w", g.parent.assignments[index].Share, err))
			}
			return err
		})
	}
	return group.Wait()
}

func (g *childGroup) run(ctx context.Context, startTime time.Time) error {
	return g.waitForChildren(ctx, func(c *child) error {
		if err := errors.Join(c.writeInput(startTime), c.waitForResult()); err != nil {
			return err
		}
		return c.Wait()
	})
}

func (g *childGroup) markFaultyNodes(indexes []int) {
	for _, c := range g.children {
		_ = c.writeInput(indexes) // run reports a child that has exited.
	}
}

func (g *childGroup) finish(server *report.Report) (*report.Report, error) {
	for _, c := range g.children {
		server.Merge(c.report)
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
	r := &run{config: &work.Config, topology: work.Topology, placement: work.Placement, logger: logger.With("process", fmt.Sprintf("%d.%d", share.Index, share.ProcessIndex)), abort: abort}
	if err := r.loadWorkload(); err != nil {
		return err
	}
	if r.endpoint, err = newEndpoint(&r.config.Target); err != nil {
		return err
	}
	g := newGenerator(r, work.Assignment)
	result, err := r.runWithinMemory(ctx, func() (*report.Report, error) { return g.runForParent(ctx, decoder, output) })
	if err != nil || result == nil {
		return err
	}
	return json.NewEncoder(output).Encode(childMessage{Report: result})
}

// runForParent returns no report after a preload alone.
func (g *generator) runForParent(ctx context.Context, input *json.Decoder, output io.Writer) (*report.Report, error) {
	defer g.close()
	var mutex sync.Mutex
	writeMessage := func(message childMessage) error {
		mutex.Lock()
		defer mutex.Unlock()
		return json.NewEncoder(output).Encode(message)
	}
	defer repeatPeriodically(ctx, childProgressInterval, func() {
		_ = writeMessage(childMessage{Progress: g.readProgress()}) // The report would fail too.
	})()
	if err := g.preload(ctx); err != nil {
		return nil, err
	}
	if err := writeMessage(childMessage{}); err != nil || g.config.IsPreloadOnly {
		return nil, err
	}
	if err := input.Decode(new(bool)); err != nil {
		return nil, fmt.Errorf("wait for the other preloads: %w", err)
	}
	if err := g.connect(ctx); err != nil {
		return nil, err
	}
	if err := writeMessage(childMessage{}); err != nil {
		return nil, err
	}
	var startTime time.Time
	if err := input.Decode(&startTime); err != nil {
		return nil, fmt.Errorf("read start time: %w", err)
	}
	go func() {
		for indexes := []int{}; input.Decode(&indexes) == nil; {
			g.markFaultyNodes(indexes)
		}
	}()
	if err := g.run(ctx, startTime); err != nil {
		return nil, context.Cause(ctx)
	}
	if err := writeMessage(childMessage{Progress: g.readProgress()}); err != nil {
		return nil, err
	}
	return g.check()
}
