package syncstate

import (
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// A replay of slowReplayDuration or more is followed by a pause without one. The pause ends
// after inputIdleDuration without input, or after as much time as the replay has taken.
const slowReplayDuration, inputIdleDuration = 100 * time.Millisecond, 10 * time.Millisecond

// replayPause lets the messages that arrived during a slow replay precede the next one. With a
// replay for each of them, the device would fall ever further behind, and answer only outdated offers.
type replayPause struct {
	endTime, maxEndTime time.Time
	input               replayInput // as of the last Flush
}

type replayInput struct {
	seq, revision uint64
	offer         *wire.Offer
}

func (m *Machine) getReplayInput() replayInput {
	return replayInput{m.cursor.Seq, m.connection.queue.Revision, m.connection.chain.offer}
}

func (m *Machine) replayUnlessPaused(now time.Time) {
	p := &m.connection.chain.pause
	if input := m.getReplayInput(); input != p.input {
		p.input, p.endTime = input, deadline.Earliest(now.Add(inputIdleDuration), p.maxEndTime)
	}
	if now.Before(p.endTime) && now.Before(p.maxEndTime) {
		m.setDeadline(p.endTime)
		return
	}
	*p = replayPause{}
	m.pushUnsentEvents(now, m.answerOffer(now))
	if m.config.GetTime != nil {
		if endTime := m.config.GetTime(); endTime.Sub(now) >= slowReplayDuration {
			*p = replayPause{endTime.Add(inputIdleDuration), endTime.Add(endTime.Sub(now)), m.getReplayInput()}
		}
	}
}
