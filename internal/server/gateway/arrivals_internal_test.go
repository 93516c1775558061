package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestArrivalLogTimesAPushFromItsFirstArrival(t *testing.T) {
	var log arrivalLog
	add := func(now time.Duration, ids ...string) {
		push := &wire.Push{}
		for _, id := range ids {
			push.Versions = append(push.Versions, &wire.Version{Record: eventlog.AppendTombstone(nil, eventlog.EventKey{ClientID: "c", ID: id})})
		}
		log.addPush(now, "c", push)
	}
	take := func(clientID, id string) time.Duration {
		arrivalTime, _ := log.takeArrival(eventlog.EventKey{ClientID: clientID, ID: id})
		return arrivalTime
	}
	add(1, "a", "b")
	add(2, "dropped")
	add(3, "a", "b")
	add(4, "c")
	assert.Equal(t, []time.Duration{0, 0, 1, 4, 0}, []time.Duration{take("other", "b"), take("c", "a"), take("c", "b"), take("c", "c"), take("c", "b")})

	for index := range 2 * maxArrivalCount {
		add(5, fmt.Sprint("dropped ", index))
	}
	assert.Len(t, log.byClient["c"], maxArrivalCount)
	assert.Zero(t, take("c", "untimed"))
	add(6, "d")
	assert.Equal(t, time.Duration(6), take("c", "d"))
	assert.Empty(t, log.byClient["c"])
}
