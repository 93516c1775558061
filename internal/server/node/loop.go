package node

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/metrics"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/peer"
	"github.com/wistera/lineal/internal/server/scheduler"
)

// maxDirectWriteCount bounds the writes to peers that one iteration makes itself.
const maxDirectWriteCount = 4

// loop owns the engine, and executes its output.
type loop struct {
	env     *nodeenv.Environment
	metrics *metrics.Metrics
	disk    *datadir.Disk
	inbox   *inbox

	// These are set before start.
	engine    *engine.Engine // used in iterations only
	transport *peer.Transport
	scheduler *scheduler.Scheduler
	// observeMembership gets the new map of an iteration, or nil, and the results of membership requests.
	observeMembership func(*engine.Engine, *placement.Map, []placement.Result)

	diskTasks  [replication.WorkerCount]chan *replication.Task
	storeReads chan *leader.StoreRead
}

// start drives the engine until the node stops.
func (l *loop) start() {
	for worker := range l.diskTasks {
		l.diskTasks[worker] = make(chan *replication.Task, 1)
		l.env.Goroutines.Go(func() { l.runDiskWorker(worker) })
	}
	l.storeReads = make(chan *leader.StoreRead, leader.MaxStoreReadCount)
	for range leader.MaxStoreReadCount {
		l.env.Goroutines.Go(l.runStoreReads)
	}
	l.startIterations()
}

func (l *loop) startIterations() {
	timer := time.NewTimer(0)
	var inputs []input
	var timerDeadline time.Time
	iterations := newIterationRunner(func(now time.Time) {
		if l.env.Context.Err() != nil {
			return
		}
		l.engine.Leader.SetEpochLength(l.scheduler.GetEpochLength())
		inputs = l.inbox.take(inputs)
		for _, next := range inputs {
			next(now)
		}
		// After a disk failure nothing more may be acknowledged.
		if l.env.Context.Err() != nil {
			return
		}
		l.dispatchOutput(now, l.engine.Flush(now))
		// An early wake-up is harmless, so the timer is only ever moved forward.
		if next := l.engine.Deadline(); !now.Before(timerDeadline) || next.Before(timerDeadline) {
			timerDeadline = next
			timer.Reset(time.Until(next))
		}
	}, func(duration time.Duration) {
		l.metrics.IterationDuration.Observe(duration.Seconds())
		l.scheduler.RecordIteration(duration)
	})
	l.inbox.iterations = iterations
	l.env.Goroutines.Go(func() {
		defer iterations.close()
		defer l.inbox.close()
		for {
			select {
			case <-l.inbox.wake:
			case <-timer.C:
			case <-l.env.Context.Done():
				return
			}
			iterations.run()
		}
	})
}

func (l *loop) dispatchOutput(now time.Time, output engine.Output) {
	for _, task := range output.Tasks {
		l.diskTasks[task.Worker] <- task
	}
	for _, read := range output.Reads {
		l.storeReads <- read
	}
	// A busy loop has no time for writes, and many writes are faster in parallel.
	canWrite := !l.inbox.iterations.isBusy.Load() && len(output.Messages) <= maxDirectWriteCount
	for _, message := range output.Messages {
		class := peer.ClassLive
		if message.IsBulk {
			class = peer.ClassBulk
		}
		if canWrite && class == peer.ClassLive {
			l.transport.SendDirectly(message.To, message.Envelope)
		} else {
			l.transport.Send(message.To, class, message.Envelope)
		}
	}
	if output.Health != nil {
		l.transport.TimeoutExtension.Store(int64(output.Health.TimeoutExtension))
		var evictionNumber uint64
		if output.Health.State == health.Evicted {
			evictionNumber = output.Health.EvictionCount
		}
		l.transport.EvictionNumber.Store(evictionNumber)
		l.env.Health.PublishVerdict(output.Health)
		for _, nodeID := range l.env.Health.TakeUnansweredCallees() {
			l.engine.ReportUnansweredCall(now, nodeID)
		}
	}
	l.observeMembership(l.engine, output.Placement, output.Results)
}

// runDiskWorker runs the tasks of one worker. The engine issues the next one only after
// the last is complete, and puts everything that accumulated meanwhile into it.
func (l *loop) runDiskWorker(worker int) {
	durations := l.metrics.DiskTaskDuration.WithLabelValues(strconv.Itoa(worker))
	for {
		select {
		case <-l.env.Context.Done():
			return
		case task := <-l.diskTasks[worker]:
			start := time.Now()
			l.engine.Disk.Run(task)
			durations.Observe(time.Since(start).Seconds())
			l.inbox.addAndRun(func(now time.Time) {
				if err := l.engine.Complete(now, task); err != nil {
					l.env.Stop(fmt.Errorf("data directory %s: %w", l.disk.Directory.Path(), err))
				}
			})
		}
	}
}

// runStoreReads runs one read at a time. Each outstanding read has such a goroutine, so none waits for another.
func (l *loop) runStoreReads() {
	durations := l.metrics.DiskTaskDuration.WithLabelValues("read")
	for {
		select {
		case <-l.env.Context.Done():
			return
		case read := <-l.storeReads:
			start := time.Now()
			read.Run(l.disk.DB)
			durations.Observe(time.Since(start).Seconds())
			l.inbox.addAndRun(func(now time.Time) { l.engine.Leader.CompleteStoreRead(now, read) })
		}
	}
}

// runOnLoop returns the result of query, which may use the engine.
func runOnLoop[T any](ctx context.Context, l *loop, query func(now time.Time) T) (T, error) {
	results := make(chan T, 1)
	l.inbox.add(func(now time.Time) { results <- query(now) })
	return nodeenv.ReceiveResult(ctx, l.env, results)
}

// Enqueue implements nodeenv.Loop.
func (l *loop) Enqueue(added func(time.Time, *engine.Engine)) {
	l.inbox.add(func(now time.Time) { added(now, l.engine) })
}

// Environment implements nodeenv.Loop.
func (l *loop) Environment() *nodeenv.Environment { return l.env }

// ReportDamage implements nodeenv.Loop.
func (l *loop) ReportDamage(group uint64, err error) {
	if errors.Is(err, eventlog.ErrCorrupt) {
		l.metrics.DamageCount.Inc()
		l.inbox.add(func(time.Time) { l.engine.Host.ReportDamage(group, err) })
	}
}
