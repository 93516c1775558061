package main

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	sampleInterval = 20 * time.Millisecond
	rowFormat      = "%-32s %11s %10s %11s %-8s %6s %8s %6s %8s %6s\n"
)

type usage struct {
	cpuTime  time.Duration
	peakSize int64
}

// measurement is the cost of one job. nodes has the sum of the CPU times and the largest node's memory.
type measurement struct {
	duration      time.Duration
	client, nodes usage
}

// sampleMaximum calls read until stop is called, and then returns its largest result.
func sampleMaximum(read func() int64) (stop func() int64) {
	result := make(chan int64)
	go func() {
		for maximum := read(); ; maximum = max(maximum, read()) {
			select {
			case result <- maximum:
				return
			case <-time.After(sampleInterval):
			}
		}
	}()
	return func() int64 { return <-result }
}

// readPeakResidentSize returns 0 for a process that has exited.
func readPeakResidentSize(pid int) int64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return int64(status.VmHWM)
}

func readOwnCPUTime() time.Duration {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // It fails only for invalid arguments.
	return time.Duration(own.Utime.Nano() + own.Stime.Nano())
}

func (s *session) readNodeUsage() (total usage) {
	for _, node := range s.cluster.Nodes() {
		current, _ := node.ReadUsage() // The operation reports a node that has exited.
		total = usage{total.cpuTime + current.CPUTime, max(total.peakSize, current.ResidentSize)}
	}
	return total
}

// measureJob times run. The client is the child process if run starts one, and else this process.
func (s *session) measureJob(run func() error) (m measurement, err error) {
	debug.FreeOSMemory()
	const resetPeakResidentSize = "5"
	if err := os.WriteFile("/proc/self/clear_refs", []byte(resetPeakResidentSize), 0); err != nil {
		return m, err
	}
	s.childUsage = nil
	stopSampling := sampleMaximum(func() int64 { return s.readNodeUsage().peakSize })
	nodeCPUTime, ownCPUTime, startTime := s.readNodeUsage().cpuTime, readOwnCPUTime(), time.Now()
	err = run()
	m.duration = time.Since(startTime)
	m.client = *cmp.Or(s.childUsage, &usage{readOwnCPUTime() - ownCPUTime, readPeakResidentSize(os.Getpid())})
	m.nodes = usage{s.readNodeUsage().cpuTime - nodeCPUTime, stopSampling()}
	return m, err
}

// reportJob measures run, and prints the result if check, which is not timed, accepts it.
func (s *session) reportJob(name string, eventCount int, run, check func() error, bounds ...bound) error {
	m, err := s.measureJob(run)
	if err == nil && check != nil {
		err = check()
	}
	if err == nil {
		printRow(name, eventCount, m, bounds...)
	}
	return err
}

func printHeader() {
	fmt.Printf(rowFormat, "", "ms", "events/s", "roofline ms", "", "ratio", "client s", "MiB", "nodes s", "MiB")
}

func printRow(name string, eventCount int, m measurement, bounds ...bound) {
	roofline := findRoofline(bounds)
	formatNumber := func(digitCount int, value float64) string {
		if value == 0 {
			return ""
		}
		return fmt.Sprintf("%.*f", digitCount, value)
	}
	fmt.Printf(rowFormat, name, formatNumber(2, 1000*m.duration.Seconds()), formatNumber(0, float64(eventCount)/m.duration.Seconds()),
		formatNumber(2, 1000*roofline.duration.Seconds()), roofline.resource, formatNumber(1, m.duration.Seconds()/roofline.duration.Seconds()),
		formatNumber(2, m.client.cpuTime.Seconds()), formatNumber(0, float64(m.client.peakSize>>20)),
		formatNumber(2, m.nodes.cpuTime.Seconds()), formatNumber(0, float64(m.nodes.peakSize>>20)))
}
