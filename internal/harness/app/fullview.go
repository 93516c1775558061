package app

import (
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ReduceFullView builds the view that snapshots hold, from the first event on. It adds
// the latest event of each job and type to what a Device keeps.
func (s *Store) ReduceFullView(transaction history.Transaction, event *eventlog.Event) error {
	transaction.Set(string(findUUID(event.Data, jobKey))+"/"+event.Type, event.Data)
	return s.NewDevice(0, nil).reduce(transaction, event)
}

// UseFullView ends the sharing, because the client has installed a view from ReduceFullView.
func (d *SharedDevice) UseFullView() {
	d.UsePrivateView()
	d.hasFullView = true
}

// UsePrivateView ends the sharing, for a client whose own view has the effects of all its confirmed events.
func (d *SharedDevice) UsePrivateView() {
	d.hasPrivateView, d.device.startSeq = true, 0
	d.view = layeredView{confirmed: sharedTransaction{state: new(sharedState)}}
}
