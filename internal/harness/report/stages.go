package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Stage is a part of the way from a commit to its delivery. Queue, Replication and Flush are estimates.
type Stage int

// The stages.
const (
	LinkDown Stage = iota
	Detection
	Connecting
	Upload
	Download
	Queue
	Replication
	Flush
	stageCount
)

var stageNames = [stageCount]string{"link_down", "detection", "connecting", "upload", "download", "queue", "replication", "flush"}

// StageTimes holds milliseconds by Stage.
type StageTimes [stageCount]float32

const (
	stageBucketsPerDoubling = 8
	slowestShare            = 0.01
)

// stageSums adds up the samples of a similar latency.
type stageSums struct {
	Count      float64             `json:"count,omitzero"`
	WriterMs   [stageCount]float64 `json:"writer_ms,omitzero"`
	ReceiverMs [stageCount]float64 `json:"receiver_ms,omitzero"`
}

func (s *stageSums) add(other *stageSums, weight float64) {
	s.Count += weight * other.Count
	for stage := range stageCount {
		s.WriterMs[stage] += weight * other.WriterMs[stage]
		s.ReceiverMs[stage] += weight * other.ReceiverMs[stage]
	}
}

// Attribution says where the slowest 1% of the samples spent their time. Report.Finish
// computes the means from Buckets.
type Attribution struct {
	MeanMs float64 `json:"mean_ms"`
	// WriterMs covers the time until the first device had the event, and ReceiverMs the rest.
	WriterMs   map[string]float64 `json:"writer_ms"`
	ReceiverMs map[string]float64 `json:"receiver_ms"`
	Buckets    []stageSums        `json:"buckets"`
}

func (a *Attribution) getBucket(index int) *stageSums {
	if index >= len(a.Buckets) {
		a.Buckets = append(a.Buckets, make([]stageSums, index+1-len(a.Buckets))...)
	}
	return &a.Buckets[index]
}

// Add adds one sample.
func (a *Attribution) Add(latencyMs float64, writer, receiver *StageTimes) {
	bucket := a.getBucket(int(stageBucketsPerDoubling * math.Log2(max(latencyMs, 1))))
	bucket.Count++
	for stage := range stageCount {
		bucket.WriterMs[stage] += float64(writer[stage])
		bucket.ReceiverMs[stage] += float64(receiver[stage])
	}
}

// Merge adds the samples of other to a.
func (a *Attribution) Merge(other *Attribution) {
	for index := range other.Buckets {
		a.getBucket(index).add(&other.Buckets[index], 1)
	}
}

func (a *Attribution) computeMeans() {
	var all, slowest stageSums
	for index := range a.Buckets {
		all.add(&a.Buckets[index], 1)
	}
	for _, bucket := range slices.Backward(a.Buckets) {
		if missingCount := slowestShare*all.Count - slowest.Count; missingCount > 0 && bucket.Count > 0 {
			slowest.add(&bucket, min(1, missingCount/bucket.Count))
		}
	}
	totalMs := 0.0
	nameMeans := func(sums [stageCount]float64) map[string]float64 {
		means := map[string]float64{}
		for stage, sum := range sums {
			if sum > 0 {
				means[stageNames[stage]] = roundFigure(sum / slowest.Count)
				totalMs += sum / slowest.Count
			}
		}
		return means
	}
	a.WriterMs, a.ReceiverMs = nameMeans(slowest.WriterMs), nameMeans(slowest.ReceiverMs)
	a.MeanMs = roundFigure(totalMs)
}

func (a *Attribution) String() string {
	formatSide := func(means map[string]float64) string {
		var parts []string
		for _, name := range stageNames {
			if mean := means[name]; mean > 0 {
				parts = append(parts, fmt.Sprintf("%s %.0f", strings.ReplaceAll(name, "_", " "), mean))
			}
		}
		return strings.Join(parts, ", ")
	}
	return fmt.Sprintf("mean %.0f ms; writer: %s; receiver: %s", a.MeanMs, formatSide(a.WriterMs), formatSide(a.ReceiverMs))
}
