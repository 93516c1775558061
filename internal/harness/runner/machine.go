package runner

import (
	"fmt"
	"math"
	"time"

	"github.com/prometheus/procfs"
)

// machineCounters shows the causes of lag that are outside the generator. It stays zero without /proc.
type machineCounters struct {
	procfs.CPUStat
	retransmissionCount float64
}

func readMachineCounters() (counters machineCounters) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	if stat, err := files.Stat(); err == nil {
		counters.CPUStat = stat.CPUTotal
	}
	if self, err := files.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
			counters.retransmissionCount = *snmp.RetransSegs
		}
	}
	return counters
}

// listRates returns attributes for a log line.
func (c machineCounters) listRates(previous machineCounters, elapsed time.Duration) []any {
	formatCores := func(seconds float64) string { return fmt.Sprintf("%.1f", seconds/elapsed.Seconds()) }
	return []any{
		"idle_cores", formatCores(c.Idle - previous.Idle), "stolen_cores", formatCores(c.Steal - previous.Steal),
		"retransmits_per_s", math.Round((c.retransmissionCount - previous.retransmissionCount) / elapsed.Seconds()),
	}
}
