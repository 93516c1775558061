package storage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The values of a partition.
const (
	epochValueKey      = "epoch"
	cutValuePrefix     = "cut/"     // store
	phaseValuePrefix   = "phase/"   // store
	restoreValuePrefix = "restore/" // store
)

// StorePhase is the progress of an operator's command that takes several steps.
type StorePhase uint64

const (
	// PhaseOpen is the normal state.
	PhaseOpen StorePhase = iota
	// PhaseDeleting refuses commits, so that the archive can get all events before the deletion.
	PhaseDeleting
	// PhaseRestoring makes a revived store count as deleted, except for its restore.
	PhaseRestoring
)

// CutMode says where a partition's stores are cut. Beyond its cut, a store's sequence numbers may have named other events.
type CutMode uint64

const (
	// CutNone means that the partition has lost no events, or that an operator has lifted its cuts.
	CutNone CutMode = iota
	// CutAtHead cuts each store before its first write that is not part of a restore.
	CutAtHead
	// CutAtStart cuts each store at 0, because it is unknown where its histories diverge.
	CutAtStart
)

// Epoch is the replicated state of a partition that lasts until a restore or an accepted loss.
type Epoch struct {
	Key eventlog.EpochKey
	// HistoryID determines the generations of the stores. Unlike Key, it outlasts the revival of one of them.
	HistoryID uint64
	// ResetTerm is the first term after the latest reset of the Raft group that precedes the epoch, or 0.
	ResetTerm uint64
	CutMode   CutMode
	// HasLiftedCuts means that an operator has discarded cuts, so the others do not list every reuse of a sequence number.
	HasLiftedCuts bool
	// LostSeq, if not 0, is a position of LostStoreID that was signed in this epoch and is not in the log.
	LostStoreID string
	LostSeq     uint64
}

// History is the epoch of a partition, the cuts that were recorded under CutAtHead or by a revival, and the stores that are not open.
type History struct {
	Epoch
	CutSeqs map[string]uint64
	Phases  map[string]StorePhase
	// RestoreIDs has a random ID for the latest restore that an operator has completed of a single store. It outlasts a deletion.
	RestoreIDs map[string]uint64
}

func newHistory() History {
	return History{CutSeqs: map[string]uint64{}, Phases: map[string]StorePhase{}, RestoreIDs: map[string]uint64{}}
}

// NewPhaseValue returns the entry of Command.Values that stores the phase of a store.
func NewPhaseValue(storeID string, phase StorePhase) Value {
	if phase == PhaseOpen {
		return Value{Key: phaseValuePrefix + storeID}
	}
	return Value{phaseValuePrefix + storeID, appendUints(nil, uint64(phase))}
}

// NewRestoreValue returns the entry of Command.Values that stores an entry of History.RestoreIDs.
func NewRestoreValue(storeID string, restoreID uint64) Value {
	return Value{restoreValuePrefix + storeID, appendUints(nil, restoreID)}
}

// FindCut returns the last sequence number of a store that has never named another event.
func (h *History) FindCut(storeID string, headSeq uint64) (cutSeq uint64, isCut bool) {
	switch recorded, isRecorded := h.CutSeqs[storeID]; {
	case h.CutMode == CutAtStart:
		return 0, true
	case isRecorded:
		return min(recorded, headSeq), true
	}
	return headSeq, h.CutMode == CutAtHead
}

// NewEpochValue returns the entry of Command.Values that stores epoch.
func NewEpochValue(epoch Epoch) Value {
	data := appendBytes(appendBytes(nil, epoch.Key[:]), epoch.LostStoreID)
	return Value{epochValueKey, appendUints(data, epoch.LostSeq, epoch.ResetTerm, uint64(epoch.CutMode), epoch.HistoryID, encodeFlags(epoch.HasLiftedCuts))}
}

// NewCutValue returns the entry of Command.Values that stores the cut of a store.
func NewCutValue(storeID string, cutSeq uint64) Value {
	return Value{cutValuePrefix + storeID, appendUints(nil, cutSeq)}
}

func (h *History) addValue(value Value) error {
	decoder := decoder{data: value.Data}
	if storeID, isCut := strings.CutPrefix(value.Key, cutValuePrefix); isCut {
		h.CutSeqs[storeID] = decoder.readUint()
	} else if storeID, isPhase := strings.CutPrefix(value.Key, phaseValuePrefix); isPhase {
		h.Phases[storeID] = StorePhase(decoder.readUint())
	} else if storeID, isRestore := strings.CutPrefix(value.Key, restoreValuePrefix); isRestore {
		h.RestoreIDs[storeID] = decoder.readUint()
	} else {
		copy(h.Key[:], decoder.readBytes())
		h.LostStoreID = string(decoder.readBytes())
		h.LostSeq, h.ResetTerm, h.CutMode = decoder.readUint(), decoder.readUint(), CutMode(decoder.readUint())
		if len(decoder.data) > 0 {
			h.HistoryID = decoder.readUint()
			decoder.readFlags(&h.HasLiftedCuts)
		} else { // Formats before 6 end here.
			h.HistoryID = ComputeHistoryID(h.Key)
		}
	}
	return decoder.finish(fmt.Sprintf("value %q", value.Key))
}

// ReadHistory returns the applied History of a partition. Its Key is zero if no leader has stored one.
func (db *DB) ReadHistory(group uint64) (History, error) {
	return readState(db, group, stateReader.readHistory)
}

func (r stateReader) readHistory() (History, error) {
	history := newHistory()
	values, err := r.readValues()
	for index := 0; index < len(values) && err == nil; index++ {
		err = history.addValue(values[index])
	}
	return history, err
}

// readPartialHistory returns a History with only the values of keys.
func (r stateReader) readPartialHistory(keys ...string) (History, error) {
	history := newHistory()
	for _, key := range keys {
		data, err := readValue(r, append(r.space.buildKey(tableValue), key...))
		if data != nil {
			err = history.addValue(Value{key, data})
		}
		if err != nil {
			return history, err
		}
	}
	return history, nil
}

func (r stateReader) readPhases(history *History) error {
	table := r.space.buildKey(tableValue)
	prefix := append(slices.Clip(table), phaseValuePrefix...)
	return scanValues(r, prefix, prefixEnd(prefix), func(key, data []byte) (bool, error) {
		return true, history.addValue(Value{string(key[len(table):]), data})
	})
}

func (r stateReader) readEpoch() (Epoch, error) {
	history, err := r.readPartialHistory(epochValueKey)
	return history.Epoch, err
}

// FindCut is History.FindCut in the view.
func (s *Snapshot) FindCut(storeID string, headSeq uint64) (cutSeq uint64, isCut bool, _ error) {
	history, err := s.reader.readPartialHistory(epochValueKey, cutValuePrefix+storeID)
	if err != nil {
		return headSeq, false, s.wrapError(err)
	}
	cutSeq, isCut = history.FindCut(storeID, headSeq)
	return cutSeq, isCut, nil
}
