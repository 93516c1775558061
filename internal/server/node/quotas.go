package node

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

const usageInterval = 500 * time.Millisecond

// QuotaChange sets or removes a quota.
type QuotaChange struct {
	placement.Quota
	NodeChange
}

func (a adminAPI) newQuotaHandler(action placement.Action) func(*http.Request) (any, error) {
	return acceptChange(func(request *http.Request, change QuotaChange) (any, error) {
		if err := change.checkPresence(); err != nil {
			return nil, err
		}
		if _, err := a.membership.submitRequest(request.Context(), placement.Request{Action: action, Quota: change.Quota, BaseVersion: change.BaseVersion}); err != nil {
			return nil, err
		}
		a.env.Logger.Info("an operator changed a quota", "action", action, "kind", change.Kind, "name", change.Name, "max_bytes", change.MaxBytes)
		return change.Quota, nil
	})
}

// measureUsage supplies the sizes by which the controller places replicas and enforces the quotas of prefixes.
func (m *Maintenance) measureUsage() {
	meter := engine.UsageMeter{DB: m.disk.DB, EstimateRange: m.disk.Pebble.EstimateRangeSize}
	for m.env.Sleep(usageInterval) {
		groups, err := runOnLoop(m.env.Context, m.loop, func(time.Time) []uint64 {
			host := m.loop.engine.Host
			return slices.DeleteFunc(host.ListGroups(), func(group uint64) bool { return !host.HasReplica(group) })
		})
		if err != nil {
			continue
		}
		usage := placement.Usage{Capacity: m.measureCapacity(), Groups: meter.MeasureGroups(groups, m.env.Placement.Load().Quotas())}
		m.loop.inbox.add(func(time.Time) { m.loop.engine.Manager.SetUsage(usage) })
	}
}

// measureCapacity returns placement.Usage.Capacity. It includes the files that await a compaction, so a move does not change it.
func (m *Maintenance) measureCapacity() uint64 {
	usedSize, usedErr := m.disk.Pebble.DiskUsage()
	volume, err := m.config.FileSystem.GetDiskUsage(m.config.DataDirectory)
	if usedErr != nil || err != nil {
		return 0
	}
	reserveSize := pebblekv.ComputeReserve(volume.TotalBytes)
	return max(usedSize+volume.AvailBytes, reserveSize+1) - reserveSize
}

// describeQuotaRefusals returns a sentence for each quota for which one of members has recently refused a push.
func describeQuotaRefusals(members []MemberStatus) (problems []string) {
	for _, member := range members {
		if member.Status != nil {
			for _, message := range member.QuotaRefusals {
				problems = append(problems, fmt.Sprintf("Pushes are refused, because %s. Delete stores, or raise it: lineal admin set-quota", message))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(problems)))
}
