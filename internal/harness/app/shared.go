package app

import (
	"fmt"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// sharedState is a multi-version copy of a store's confirmed view after the preload.
type sharedState struct {
	// headSeq is the last event that has been reduced, or 0.
	headSeq atomic.Uint64
	// minSeq is at most the position of every device.
	minSeq atomic.Uint64
	// mutex serializes writers. Readers take no lock: in a burst, each write would wait for them.
	mutex sync.Mutex
	// versions maps a key to a *versionList.
	versions sync.Map
}

type versionList = atomic.Pointer[[]sharedVersion]

type sharedVersion struct {
	seq   uint64
	value []byte
}

// sharedTransaction reads the state after event seq, or writes that event's
// effects. A write requires the mutex.
type sharedTransaction struct {
	state *sharedState
	seq   uint64
}

func (t sharedTransaction) Get(key string) ([]byte, bool) {
	var versions []sharedVersion
	if found, isFound := t.state.versions.Load(key); isFound {
		versions = *found.(*versionList).Load()
	}
	versionCount := sort.Search(len(versions), func(index int) bool { return versions[index].seq > t.seq })
	if versionCount == 0 {
		return nil, false
	}
	return versions[versionCount-1].value, true
}

func (t sharedTransaction) Set(key string, value []byte) {
	if found, isFound := t.state.versions.Load(key); isFound {
		list := found.(*versionList)
		versions := append(*list.Load(), sharedVersion{t.seq, value})
		for minSeq := t.state.minSeq.Load(); len(versions) > 1 && versions[1].seq <= minSeq; {
			versions = versions[1:]
		}
		list.Store(&versions)
		return
	}
	list := new(versionList)
	list.Store(&[]sharedVersion{{t.seq, value}})
	t.state.versions.Store(strings.Clone(key), list)
}

// ReleaseVersions requires that every SharedDevice of s has reduced event seq.
func (s *Store) ReleaseVersions(seq uint64) { s.shared.minSeq.Store(seq) }

// SharedDevice is a Device that shares its confirmed view with the other devices of
// its store. The first that receives an event reduces it, and the others only advance
// their position, so a client's own view holds just the effects of unconfirmed events.
// That is sound because the checker compares each device's deliveries with the log.
//
// The client must start with an empty view, must not restart, and must call one
// method at a time, as the SDK does.
type SharedDevice struct {
	// device.startSeq follows the position within the preloaded log.
	device *Device
	view   layeredView
	// clientID is set by the first replay. No other device reduces the same copies of its events.
	clientID string
	// ownJobs holds the jobs that the device's events have read. Their confirmed changes also go
	// into the client's own view, because the client repeats a local replay only after such a change.
	ownJobs                     map[string]struct{}
	hasFullView, hasPrivateView bool
	// chain is nil without ListReplays.
	chain *replayChain
}

// layeredView is a client's view on top of the shared state.
type layeredView struct {
	overlay history.View
	// writable is overlay during a call of Reduce.
	writable  history.Transaction
	confirmed sharedTransaction
	// startView replaces the shared state until the end of the preloaded log.
	startView map[string][]byte
}

func (v *layeredView) Get(key string) ([]byte, bool) {
	if value, isFound := v.overlay.Get(key); isFound {
		return value, true
	}
	if value, isFound := v.startView[key]; isFound {
		return value, true
	}
	return v.confirmed.Get(key)
}

func (v *layeredView) Set(key string, value []byte) { v.writable.Set(key, value) }

// NewSharedDevice is NewDevice for a generator with many devices per store.
func (s *Store) NewSharedDevice(startSeq int, actor *history.ActorRecorder) *SharedDevice {
	device := s.NewDevice(startSeq, actor)
	return &SharedDevice{device: device, view: layeredView{confirmed: sharedTransaction{&s.shared, uint64(startSeq)}, startView: device.NewStartView()}}
}

// NewEvent is Device.NewEvent. For an unconditional event, view may be nil and the
// call may be concurrent with others.
func (d *SharedDevice) NewEvent(view syncstate.View, event *workload.Event) eventlog.Event {
	if event.Type.IsConditional() {
		d.view.overlay = view
	}
	return d.device.NewEvent(&d.view, event)
}

// Rebase is the syncstate.RebaseFunc.
func (d *SharedDevice) Rebase(view syncstate.View, event *eventlog.Event) syncstate.Decision {
	if d.clientID == "" {
		d.clientID = strings.Clone(event.ClientID)
	}
	// Only a replay for the server is evidence for the checker.
	if d.view.overlay = view; !syncstate.IsLocalView(view) {
		if d.chain != nil {
			d.chain.beginReplay(syncstate.GetPredictedSeq(view))
			return d.device.rebase(d.chain, event)
		}
		return d.device.rebase(&d.view, event)
	}
	if d.device.store.GetPolicy(event.Type) != workload.Unconditional {
		if d.ownJobs == nil {
			d.ownJobs = map[string]struct{}{}
		}
		d.ownJobs[string(findUUID(event.Data, jobKey))] = struct{}{}
	}
	return d.device.resolveConflict(&d.view, event)
}

// Reduce is the syncstate.Reducer. It fails if confirmed events are out of sequence.
func (d *SharedDevice) Reduce(transaction syncstate.Transaction, event *eventlog.Event) error {
	if event.Seq == 0 {
		isLocal := syncstate.IsLocalView(transaction)
		if d.chain != nil && !isLocal {
			d.chain.addEvent(syncstate.GetPredictedSeq(transaction), event)
			return nil
		}
		if d.view.overlay, d.view.writable = transaction, transaction; isLocal {
			return d.device.reduceRevision(&d.view, event)
		}
		if event.ClientID == d.clientID {
			return d.device.reduce(&d.view, event)
		}
		effect, err := d.device.store.findEffect(event, d.clientID)
		if d.device.witness.ReduceHash(&d.view, effect.hash, event.ConflictKeys); effect.job != nil {
			transaction.Set(effect.job.id, effect.revision)
		}
		return err
	}
	if d.hasFullView {
		return d.device.store.ReduceFullView(transaction, event)
	} else if d.hasPrivateView {
		return d.device.reduce(transaction, event)
	}
	if len(d.ownJobs) > 0 && !event.ConflictKeys.IsEmpty() && d.device.store.GetPolicy(event.Type) != workload.Unconditional {
		if _, isOwn := d.ownJobs[string(findUUID(event.Data, jobKey))]; isOwn {
			if err := d.device.reduceRevision(transaction, event); err != nil {
				return err
			}
		}
	}
	confirmed, preloadCount := &d.view.confirmed, d.device.witness.PreloadCount
	if event.Seq != confirmed.seq+1 {
		return fmt.Errorf("reducer received seq %d after seq %d", event.Seq, confirmed.seq)
	}
	if confirmed.seq++; event.Seq <= preloadCount {
		if d.device.startSeq++; event.Seq == preloadCount {
			d.view.startView = nil
		}
		return nil
	}
	state := confirmed.state
	if event.Seq <= state.headSeq.Load() {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if event.Seq <= state.headSeq.Load() {
		return nil
	}
	defer state.headSeq.Store(event.Seq)
	return d.device.reduce(confirmed, event)
}
