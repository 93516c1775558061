package gateway

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// maxArrivalCount bounds the timed pushes of one client. Further ones are not in the histogram.
const maxArrivalCount = 256

var arrivalSeed = maphash.MakeSeed()

// arrival is the time at which a push reached the node, and the hash of the ID of its last event.
type arrival struct {
	idHash uint64
	time   time.Duration // since Gateway.startTime
}

// arrivalLog holds the unconfirmed pushes of a feed's devices, by client ID and oldest first.
type arrivalLog struct {
	mutex    sync.Mutex
	byClient map[string][]arrival
}

func (l *arrivalLog) addPush(now time.Duration, clientID string, push *wire.Push) {
	versions := push.GetVersions()
	if len(versions) == 0 {
		return
	}
	added := arrival{maphash.String(arrivalSeed, eventlog.DecodeKey(versions[len(versions)-1].GetRecord()).ID), now}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byClient == nil {
		l.byClient = map[string][]arrival{}
	}
	if arrivals := l.byClient[clientID]; len(arrivals) < maxArrivalCount {
		l.byClient[clientID] = append(arrivals, added)
	}
}

// takeArrival returns the first arrival of a push that ends with a confirmed event. A client's
// events commit in order, so it discards the earlier ones, which were dropped or repeated.
func (l *arrivalLog) takeArrival(key eventlog.EventKey) (_ time.Duration, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	arrivals := l.byClient[key.ClientID]
	if len(arrivals) == 0 {
		return 0, false
	}
	idHash := maphash.String(arrivalSeed, key.ID)
	index := slices.IndexFunc(arrivals, func(listed arrival) bool { return listed.idHash == idHash })
	if index < 0 {
		if len(arrivals) == maxArrivalCount {
			// If all were dropped, none would ever match.
			l.byClient[key.ClientID] = arrivals[:maxArrivalCount-1]
		}
		return 0, false
	}
	found := arrivals[index]
	l.byClient[key.ClientID] = slices.Delete(arrivals, 0, index+1)
	return found.time, true
}

func (l *arrivalLog) removeClient(clientID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.byClient, clientID)
}

// observeDelivery is the delivery.Feed's OnConfirmed.
func (f *feed) observeDelivery(now time.Time, key eventlog.EventKey) {
	if arrivalTime, isFound := f.arrivals.takeArrival(key); isFound {
		f.gateway.metrics.socketPushDuration.Observe((now.Sub(f.gateway.startTime) - arrivalTime).Seconds())
	}
}

// ObserveHTTPPush records the time from the arrival of a push over HTTP until its commit.
func (g *Gateway) ObserveHTTPPush(duration time.Duration) {
	g.metrics.httpPushDuration.Observe(duration.Seconds())
}
