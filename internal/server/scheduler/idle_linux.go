package scheduler

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// defaultPriority is the result of the system call getpriority for a process with the nice value 0.
const defaultPriority = 20

func readProcessorTimes() (times processorTimes) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	stat, err := files.Stat()
	if err != nil {
		return times
	}
	// Work with a positive nice value yields to this process, unless that has one too.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	isNiceIdle := err == nil && priority >= defaultPriority
	for number, cpu := range stat.CPU {
		if !allowed.IsSet(int(number)) {
			continue
		}
		times.total += cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		if times.idle += cpu.Idle + cpu.Iowait; isNiceIdle {
			times.idle += cpu.Nice
		}
	}
	return times
}
