package simulator

import (
	"errors"
	"iter"
	"time"
)

// errRoutineEnded unwinds a routine that is still suspended at the end of a run.
var errRoutineEnded = errors.New("routine ended")

// routine runs blocking production code as a coroutine, so a run stays deterministic. It never resumes once its owner has stopped.
type routine struct {
	world *world
	owner *process
	next  func() (struct{}, bool)
	yield func(struct{}) bool
}

// startRoutine runs run until its first wait.
func (w *world) startRoutine(owner *process, run func(*routine)) {
	r := &routine{world: w, owner: owner}
	var stop func()
	r.next, stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != errRoutineEnded { //nolint:errorlint // wait panics with the sentinel itself.
				panic(cause)
			}
		}()
		r.yield = yield
		run(r)
	})
	w.routineStops = append(w.routineStops, stop)
	r.resume()
}

func (r *routine) resume() {
	previous := r.world.currentRoutine
	r.world.currentRoutine = r
	r.next()
	r.world.currentRoutine = previous
}

// wait suspends r until the argument of begin is called, or for timeout.
func (r *routine) wait(timeout time.Duration, begin func(resume func())) {
	isResumed := false
	resumeOnce := func() {
		if !isResumed {
			isResumed = true
			r.resume()
		}
	}
	r.owner.schedule(timeout, resumeOnce)
	begin(func() { r.owner.schedule(0, resumeOnce) })
	if !r.yield(struct{}{}) {
		panic(errRoutineEnded)
	}
}

func (r *routine) sleep(duration time.Duration) { r.wait(duration, func(func()) {}) }

// endRoutines releases the stacks of the suspended routines.
func (w *world) endRoutines() {
	for _, stop := range w.routineStops {
		stop()
	}
}
