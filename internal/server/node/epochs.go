package node

import (
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/rawsocket"
)

// runEpochs reads the devices at the end of each epoch, and hands their messages to the loop as one batch.
// While the epochs have the length 0, poller reads a message when it arrives.
func (l *loop) runEpochs(poller *rawsocket.Poller) {
	changed := make(chan struct{}, 1)
	l.scheduler.Observe(func(pacing.Load) {
		if l.scheduler.GetEpochLength() > 0 {
			nodeenv.Signal(changed)
		}
	})
	defer poller.SetPeriodic(false)
	timer := time.NewTimer(0)
	for l.env.Context.Err() == nil {
		length := l.scheduler.GetEpochLength()
		if poller.SetPeriodic(length > 0); length == 0 {
			select {
			case <-changed:
			case <-l.env.Context.Done():
			}
			continue
		}
		timer.Reset(pacing.GetEpochDelay(time.Now(), length))
		select {
		case <-timer.C:
		case <-l.env.Context.Done():
			return
		}
		l.inbox.beginPoll(length)
		poller.Poll()
		l.inbox.endPoll(func(now time.Time) { l.engine.EndEpoch(now, length) })
	}
}
