package main

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/wistera/lineal/internal/harness/workload"
)

// The devices are spread evenly over nodeCount replicas, of which the first leads.
const nodeCount, leaderIndex = 3, 0

// stallOptions describes nodes that stop at random times, as on a busy host.
type stallOptions struct {
	StallShare []float64     `help:"Share of the time for which each node stops, starting with the leader."`
	MinStall   time.Duration `default:"50ms" help:"Shortest stall. The lengths are log-uniform."`
	MaxStall   time.Duration `default:"700ms" help:"Longest stall."`
}

// stallSchedule lists the stalls of one node, in order.
type stallSchedule []workload.Interval

func (o stallOptions) drawStalls(w *workload.Workload) (schedules [nodeCount]stallSchedule) {
	logRatio := math.Log(float64(o.MaxStall) / float64(o.MinStall))
	meanStall := float64(o.MaxStall-o.MinStall) / logRatio
	for index, share := range o.StallShare[:min(len(o.StallShare), nodeCount)] {
		random := rand.New(rand.NewPCG(uint64(w.Seed), uint64(index)))
		for end := time.Duration(0); share > 0 && end < w.Duration; {
			start := end + time.Duration(random.ExpFloat64()*meanStall*(1-share)/share)
			end = start + time.Duration(float64(o.MinStall)*math.Exp(random.Float64()*logRatio))
			schedules[index] = append(schedules[index], workload.Interval{Start: start, End: end})
		}
	}
	return schedules
}

// getResumeTime returns the first time from at on in which the node runs.
func (s stallSchedule) getResumeTime(at time.Duration) time.Duration {
	if index := sort.Search(len(s), func(index int) bool { return s[index].End > at }); index < len(s) && s[index].Start <= at {
		return s[index].End
	}
	return at
}

// getConfirmTime returns when the leader learns that a majority has what it has sent at the given time.
func (m *model) getConfirmTime(at time.Duration) time.Duration {
	return m.stalls[leaderIndex].getResumeTime(min(m.stalls[1].getResumeTime(at), m.stalls[2].getResumeTime(at)))
}
