package inspection

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

const maxListedDeviceCount = 1000

// StoreDetails adds what only operators need to a StoreStatus.
type StoreDetails struct {
	StoreStatus
	DeviceList
	MarkedSeqs []uint64 `json:"marked_seqs,omitempty"`
	// MayOmitMarks means that MarkedSeqs is from replicas that may lag.
	MayOmitMarks bool `json:"may_omit_marks,omitempty"`
}

// DeviceList describes the connected devices of a store.
type DeviceList struct {
	DeviceCount int `json:"device_count"`
	// Devices lists at most maxListedDeviceCount: the stopped ones first, and then by descending lag.
	Devices []gateway.Device `json:"devices"`
	// UnlistedNodes have not answered, so their devices are missing.
	UnlistedNodes []uint64 `json:"unlisted_nodes,omitempty"`
}

func (l *DeviceList) sortAndTruncate() {
	slices.SortFunc(l.Devices, func(a, b gateway.Device) int {
		return cmp.Or(cmp.Compare(b.FailedSeq, a.FailedSeq), cmp.Compare(b.Lag, a.Lag), cmp.Compare(a.ClientID, b.ClientID), cmp.Compare(a.NodeID, b.NodeID))
	})
	l.Devices = l.Devices[:min(len(l.Devices), maxListedDeviceCount)]
}

// listDevices asks every node, because any node accepts any device.
func (c *ClusterInspector) listDevices(ctx context.Context, storeID string) DeviceList {
	ctx, cancel := context.WithTimeout(ctx, storeQueryTimeout)
	defer cancel()
	list := DeviceList{Devices: []gateway.Device{}}
	for _, part := range nodeenv.MapConcurrently(c.env.Placement.Load().Nodes(), func(member placement.Node) DeviceList {
		part, err := c.listNodeDevices(ctx, member.ID, storeID)
		if err != nil {
			return DeviceList{UnlistedNodes: []uint64{member.ID}}
		}
		return part
	}) {
		list.DeviceCount += part.DeviceCount
		list.Devices, list.UnlistedNodes = append(list.Devices, part.Devices...), append(list.UnlistedNodes, part.UnlistedNodes...)
	}
	list.sortAndTruncate()
	return list
}

// InspectStore describes the replicas, the connected devices and the marked events of a store.
func (c *ClusterInspector) InspectStore(ctx context.Context, storeID string) (details StoreDetails) {
	var queries sync.WaitGroup
	queries.Go(func() { details.DeviceList = c.listDevices(ctx, storeID) })
	queries.Go(func() { details.MarkedSeqs, details.MayOmitMarks = c.marks.InspectMarks(ctx, storeID) })
	details.StoreStatus = c.DescribeStore(ctx, storeID)
	queries.Wait()
	return details
}
