package runner

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
)

const (
	progressInterval = 10 * time.Second
	// minConnectRate, in devices per second, estimates the time that follows the preload.
	minConnectRate = 1000
)

// repeatPeriodically calls logProgress every progressInterval. It has returned when stop does.
func repeatPeriodically(ctx context.Context, logProgress func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(progressInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				logProgress()
			}
		}
	})
	return func() { cancel(); group.Wait() }
}

// logPhase logs how far a phase outside the load has come, until stop is called. It
// warns if the phase will end after deadline, unless that is zero.
func (g *generator) logPhase(ctx context.Context, name string, doneCount *atomic.Int64, totalCount int, deadline time.Time) (stop func()) {
	startTime := time.Now()
	return repeatPeriodically(ctx, func() {
		fraction := max(float64(doneCount.Load())/float64(max(totalCount, 1)), 1e-3)
		remaining := time.Duration(float64(time.Since(startTime)) * (1/fraction - 1)).Round(time.Second)
		attributes := []any{"percent", int(100 * fraction), "remaining", remaining}
		if delay := remaining - time.Until(deadline); !deadline.IsZero() && delay > 0 {
			g.logger.Warn(name+"; likely to miss --start-time", append(attributes, "delay", delay.Round(time.Second))...)
		} else {
			g.logger.Info(name, attributes...)
		}
	})
}

// getPreloadDeadline returns the zero time without --start-time.
func (g *generator) getPreloadDeadline() time.Time {
	if g.config.StartTime.IsZero() {
		return time.Time{}
	}
	return g.config.StartTime.Add(-time.Duration(g.share.DeviceCount) * time.Second / minConnectRate)
}

// logLoad logs the state of the devices and of this process, until stop is called.
func (g *generator) logLoad(ctx context.Context) (stop func()) {
	cpuTime, now := ReadProcessCPUTime(), g.clock.Now()
	return repeatPeriodically(ctx, func() {
		liveCount, pendingCount, previousCPUTime, previousTime := 0, 0, cpuTime, now
		for _, s := range g.stores {
			for _, d := range s.devices {
				status := d.sdk.Status()
				if pendingCount += status.PendingCount; status.State == client.StateLive {
					liveCount++
				}
			}
		}
		cpuTime, now = ReadProcessCPUTime(), g.clock.Now()
		attributes := []any{
			"time_s", math.Round(now.Seconds()), "live", fmt.Sprintf("%d/%d", liveCount, g.share.DeviceCount), "pending", pendingCount,
			"cores", fmt.Sprintf("%.2f", float64(cpuTime-previousCPUTime)/float64(now-previousTime)), "peak_mib", readPeakResidentSize() >> 20,
		}
		if dialCount := link.CountDelayedDials(); dialCount > 0 {
			attributes = append(attributes, "delayed_dials", dialCount)
		}
		maxLagMs := 0.0
		for index, group := range g.source.Workload.Groups {
			// The latest window still lacks its slow deliveries.
			end := now.Round(report.WindowDuration) - report.WindowDuration
			recent := g.statistics[index].mergeWindows(end-progressInterval, end)
			if maxLagMs = max(maxLagMs, recent.MaxLagMs); recent.ExcessMs.Count() > 0 {
				attributes = append(attributes, group.Name+"_excess_p99_ms", math.Round(recent.ExcessMs.Quantile(0.99)))
			}
		}
		g.logger.Info("running", append(attributes, "max_lag_ms", math.Round(maxLagMs))...)
	})
}
