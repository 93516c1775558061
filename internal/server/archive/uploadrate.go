package archive

import (
	"slices"
	"time"
)

const (
	// rateWindow is the transfer time over which a rateEstimator averages.
	rateWindow = 4 * time.Second
	// latencyTolerance is the variation of a request's latency that says nothing about the bandwidth.
	latencyTolerance = 100 * time.Millisecond
	// A sample that is disproofFactor times as fast as an estimate replaces it.
	disproofFactor = 4
)

// writeSample is a pack that the bucket has stored. size counts its records before compression.
type writeSample struct {
	size               int
	startTime, endTime time.Time
	// transferTime is the part of the duration that grows with size.
	transferTime time.Duration
}

// newWriteSample gets a pack that has the share fill of the maximum size. A full pack cannot share the latency of its request with more records.
func newWriteSample(size int, fill float64, startTime time.Time, latency time.Duration) writeSample {
	duration, fill := time.Since(startTime), min(fill, 1)
	transferTime := max(duration-time.Duration((1-fill)*float64(latency+latencyTolerance)), time.Duration(fill*float64(min(latency, duration))))
	return writeSample{size, startTime, startTime.Add(duration), transferTime}
}

// getRate returns bytes per second that the bucket has certainly reached.
func (s writeSample) getRate() float64 { return computeRate(s.size, s.endTime.Sub(s.startTime)) }

func computeRate(size int, duration time.Duration) float64 {
	return float64(size) / max(duration, time.Microsecond).Seconds()
}

// rateEstimator divides the uploaded bytes by the time in which any of them was in transfer. So the
// result is the capacity of a saturated bucket, and otherwise at least the rate of the uploads.
type rateEstimator struct {
	maxSampleCount int
	// minSize keeps one delayed small request from causing a tiny estimate.
	minSize int
	// samples is in the order of endTime.
	samples []writeSample
	// rate is in bytes per second, and 0 while it is unknown.
	rate float64
}

// addSample gets the average number of writes that have shared the link with sample, including itself.
func (e *rateEstimator) addSample(sample writeSample, concurrency float64) {
	if concurrency*float64(sample.size) < float64(e.minSize)/4 {
		// Its duration shows only the latency.
		return
	} else if sample.getRate() > disproofFactor*e.rate {
		e.samples = nil
	}
	e.samples = append(e.samples[max(len(e.samples)+1-e.maxSampleCount, 0):], sample)
	size, transferTime, windowStart := 0, time.Duration(0), sample.endTime
	for _, earlier := range slices.Backward(e.samples) {
		if transferTime >= rateWindow && !earlier.endTime.After(windowStart) {
			break
		}
		// Concurrent transfers count once.
		if start := earlier.endTime.Add(-earlier.transferTime); transferTime < rateWindow && start.Before(windowStart) {
			transferTime, windowStart = transferTime+min(earlier.transferTime, windowStart.Sub(start)), start
		}
		size += earlier.size
	}
	// The first of several concurrent writes ends before the others have shown their progress.
	e.rate = max(computeRate(max(size, e.minSize), transferTime), concurrency*sample.getRate())
}
