package pebblekv

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// gatedScheduler starts no compaction before start. pebble.Open would otherwise begin
// one and wait for it, which takes seconds after a heavy load.
type gatedScheduler struct {
	pebble.CompactionScheduler
	isStarted atomic.Bool
	// isStopped, if set, reports that no further compaction may start.
	isStopped func() bool
}

// gatedDB allows no compactions once its scheduler is stopped, also not for a grant that is passed on.
type gatedDB struct {
	pebble.DBForCompaction
	scheduler *gatedScheduler
}

func (d gatedDB) GetAllowedWithoutPermission() int {
	if isStopped := d.scheduler.isStopped; isStopped != nil && isStopped() {
		return 0
	}
	return d.DBForCompaction.GetAllowedWithoutPermission()
}

// Register implements pebble.CompactionScheduler.
func (s *gatedScheduler) Register(goroutineCount int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, gatedDB{db, s})
}

// newGatedScheduler wraps the only scheduler that Pebble exports. It lacks the default's
// timer, which would bypass the gate; every flush and finished compaction still schedules.
// Pebble exports it for tests only, so contract_test.go checks this behavior.
func newGatedScheduler() *gatedScheduler {
	return &gatedScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *gatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isStarted.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

// start returns an unused grant, which passes to a compaction that was refused.
func (s *gatedScheduler) start() {
	s.isStarted.Store(true)
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}
