package gateway

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// maxReportedErrorSize bounds the bytes of Report.last_error that a connection keeps.
const maxReportedErrorSize = 256

// Device describes a connected device to operators.
type Device struct {
	ClientID string `json:"client_id"`
	NodeID   uint64 `json:"node_id"`
	// State is "live", "catching_up" or "stopped".
	State string `json:"state"`
	// Lag is the number of confirmed events that the device lacks. A live one has been sent all.
	Lag uint64 `json:"lag"`
	DeviceReport
}

// DeviceReport is what a device says about itself. It is empty for an SDK that reports nothing.
type DeviceReport struct {
	ReducerVersion uint64 `json:"reducer_version,omitempty"`
	// FailedSeq is the event at which the device is stopped.
	FailedSeq uint64 `json:"failed_seq,omitempty"`
	// LastError may have been overcome since LastErrorTime, when the node received it.
	LastError     string    `json:"last_error,omitempty"`
	LastErrorTime time.Time `json:"last_error_time,omitzero"`
}

// deviceState is the part of a connection that ListDevices reads.
type deviceState struct {
	report atomic.Pointer[DeviceReport]
	// appliedSeq is the device's position while it is not live.
	appliedSeq atomic.Uint64
}

func (s *deviceState) recordReport(message *wire.Report) {
	report := &DeviceReport{ReducerVersion: message.GetReducerVersion(), FailedSeq: message.GetFailedSeq()}
	if text := message.GetLastError(); text != "" {
		report.LastError = strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxReportedErrorSize)], ""))
		report.LastErrorTime = time.Now().UTC().Truncate(time.Second)
	}
	s.report.Store(report)
}

// ListDevices returns the devices of a store that are connected to this node, without their NodeID.
func (g *Gateway) ListDevices(storeID string) (devices []Device) {
	g.mutex.Lock()
	f := g.feeds[storeID]
	g.mutex.Unlock()
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	headSeq := f.state.Head().Seq
	for sink, isLive := range f.state.ListSinks() {
		c := sink.(*connection)
		device := Device{ClientID: c.clientID, State: "live"}
		if report := c.device.report.Load(); report != nil {
			device.DeviceReport = *report
		}
		if !isLive {
			device.State, device.Lag = "catching_up", headSeq-min(c.device.appliedSeq.Load(), headSeq)
		}
		if device.FailedSeq != 0 {
			device.State = "stopped"
			// Such a device names the position after that event, which it has not applied.
			if device.FailedSeq == c.device.appliedSeq.Load() {
				device.Lag++
			}
		}
		devices = append(devices, device)
	}
	return devices
}
