package processorlimit

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// counters holds the kernel's sums at one time.
type counters struct {
	time time.Time
	// threads is indexed by thread ID, and idleSeconds by the cores on which the process may run.
	threads     map[int]procfs.ProcSchedstat
	idleSeconds map[uint64]float64
}

func readCounters() (counters, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return counters{}, err
	}
	status, err := readOwnStatus(files)
	if err != nil {
		return counters{}, err
	}
	machine, err := files.Stat()
	if err != nil {
		return counters{}, err
	}
	threads, err := files.AllThreads(os.Getpid())
	if err != nil {
		return counters{}, err
	}
	read := counters{time.Now(), map[int]procfs.ProcSchedstat{}, map[uint64]float64{}}
	for _, core := range status.CpusAllowedList {
		read.idleSeconds[core] = machine.CPU[int64(core)].Idle + machine.CPU[int64(core)].Iowait
	}
	for _, thread := range threads {
		if read.threads[thread.PID], err = thread.Schedstat(); err != nil {
			return counters{}, fmt.Errorf("read the statistics of thread %d: %w", thread.PID, err)
		}
	}
	return read, nil
}

func readOwnStatus(files procfs.FS) (procfs.ProcStatus, error) {
	self, err := files.Self()
	if err != nil {
		return procfs.ProcStatus{}, err
	}
	return self.NewStatus()
}

// measureSince leaves out the threads and cores that only one of the counters has.
func (c counters) measureSince(previous counters) (measured usage) {
	seconds := c.time.Sub(previous.time).Seconds()
	for id, thread := range c.threads {
		if start, isKnown := previous.threads[id]; isKnown {
			measured.used += time.Duration(thread.RunningNanoseconds-start.RunningNanoseconds).Seconds() / seconds
			measured.waiting += time.Duration(thread.WaitingNanoseconds-start.WaitingNanoseconds).Seconds() / seconds
		}
	}
	for core, idleSeconds := range c.idleSeconds {
		if start, isKnown := previous.idleSeconds[core]; isKnown {
			measured.idle += (idleSeconds - start) / seconds
		}
	}
	return measured
}
