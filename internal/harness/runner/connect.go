package runner

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// The devices connect from connectDuration before a given start time, evenly over dialShare of the time that is left.
	// At once, the handshakes of many generators would wait so long that devices dial other nodes, and stay there.
	connectDuration, dialShare = 90 * time.Second, 2.0 / 3
	// minConnectTimeout applies to a device that opens shortly before the start time, or after it.
	minConnectTimeout = 15 * time.Second
	// fleetConnectTimeout is shorter, because all machines wait for it. A later device has the warm-up to connect.
	fleetConnectTimeout = 4 * time.Second
	// maxConnectingCount bounds the devices that connect at one time before time 0.
	maxConnectingCount = 1024
)

// connectDevices opens the devices and the readers. With a start time or a Fleet, a device that is not live
// in time only causes a note, because the generators on other machines do not wait for it.
func (g *generator) connectDevices(ctx context.Context) error {
	// Nodes that still import for other generators would refuse devices, and leave them unevenly spread.
	startTime := g.config.StartTime
	waitUntil(ctx, startTime.Add(-connectDuration), func() bool { return false })
	g.beginPhase(connecting)
	if err := g.updateLocations(ctx); err != nil {
		return err
	}
	dialDuration := time.Duration(dialShare * float64(max(time.Until(startTime), 0)))
	connectTimeout := minConnectTimeout
	if g.config.Layout != "" {
		connectTimeout = fleetConnectTimeout
		dialDuration, startTime = g.config.ConnectDuration, time.Now().Add(g.config.ConnectDuration)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(g.divideConcurrency(maxConnectingCount))
	dialTime, dialInterval := time.Now(), dialDuration/time.Duration(max(g.share.DeviceCount, 1))
	var lateCount atomic.Int64
	for _, s := range g.stores {
		for _, d := range s.devices {
			if dialTime = dialTime.Add(dialInterval); groupCtx.Err() == nil {
				time.Sleep(time.Until(dialTime))
			}
			group.Go(func() error {
				defer g.doneCounts[connecting].Add(1)
				if err := d.open(); err != nil {
					return err
				}
				if startTime.IsZero() {
					return d.waitUntilLive(groupCtx, retryTimeout)
				}
				if err := d.waitUntilLive(groupCtx, max(time.Until(startTime)-2*startDelay, connectTimeout)); err != nil && lateCount.Add(1) == 1 {
					g.logger.Warn("starting without a connection", "error", err)
				}
				return groupCtx.Err()
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if lateCount.Load() > 0 {
		g.report.Notes = append(g.report.Notes, fmt.Sprintf("In %v, %d devices were not live at the start.", g.share, lateCount.Load()))
	}
	for _, s := range g.stores {
		if err := s.openReaders(); err != nil {
			return err
		}
	}
	return nil
}

func (g *generator) updateLocations(ctx context.Context) error {
	g.locator.forgetLocations()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(g.divideConcurrency(requestCount))
	for _, s := range g.stores {
		group.Go(func() (err error) {
			s.location, err = g.locator.locateStore(ctx, s.ID)
			return err
		})
	}
	return group.Wait()
}
