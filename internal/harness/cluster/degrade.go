package cluster

import (
	"errors"
	"time"
)

// cpuPeriod is the period of which LimitCPU grants a share.
const cpuPeriod = 100 * time.Millisecond

// Delay makes everything that the node sends through a proxy arrive later, until end is called.
func (n *Node) Delay(delay time.Duration) (end func()) { return n.network.delays.add(delay) }

// LimitBandwidth makes the node's proxied connections share a rate in each direction, until end is called.
func (n *Node) LimitBandwidth(mbitRate float64) (end func()) {
	return n.network.megabyteTimes.add(time.Duration(8 / mbitRate * float64(time.Second)))
}

// SlowDisk delays each file read and sync until end is called. It requires Config.InterceptsDisks.
func (n *Node) SlowDisk(delay time.Duration) (end func()) { return n.diskDelays.add(delay) }

// LimitCPU lets the node run for share of every cpuPeriod, until end is called.
func (n *Node) LimitCPU(share float64) (end func() error) {
	stop, result := make(chan struct{}), make(chan error)
	sleepUntil := func(at time.Time) (isStopped bool) {
		select {
		case <-stop:
			return true
		case <-time.After(time.Until(at)):
			return false
		}
	}
	go func() {
		var err error
		for start := time.Now(); err == nil && !sleepUntil(start.Add(time.Duration(share*float64(cpuPeriod)))); start = time.Now() {
			err = n.Pause()
			sleepUntil(start.Add(cpuPeriod))
			err = errors.Join(err, n.Resume())
		}
		result <- err
	}()
	return func() error {
		close(stop)
		return <-result
	}
}
