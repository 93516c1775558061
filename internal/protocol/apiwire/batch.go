package apiwire

import (
	"encoding/json"
	"math"
	"strconv"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// BatchReadPath takes a BatchRead, and returns a BatchPage.
	BatchReadPath = "/v1/store-events"
	// MaxBatchStoreCount and MaxBatchReadSize, in bytes, bound a BatchRead.
	MaxBatchStoreCount = 10_000
	MaxBatchReadSize   = 4 << 20
)

// StoreRange selects the events of a store after Cursor, or from the start, up to UntilSeq, or to the head.
type StoreRange struct {
	StoreID  string           `json:"store_id"`
	Cursor   *eventlog.Cursor `json:"cursor,omitempty"`
	UntilSeq *uint64          `json:"until_seq,omitempty"`
}

// GetStart returns the position at which r starts.
func (r StoreRange) GetStart() eventlog.Cursor {
	if r.Cursor == nil {
		return eventlog.StartCursor(r.StoreID)
	}
	return *r.Cursor
}

// AppendBatchRead appends the body of a request for ranges.
func AppendBatchRead(text []byte, ranges []StoreRange) []byte {
	text = append(text, `{"stores":[`...)
	for index, current := range ranges {
		if index > 0 {
			text = append(text, ',')
		}
		text = appendString(append(text, `{"store_id":`...), current.StoreID)
		if current.Cursor != nil {
			text = append(appendCursor(append(text, `,"cursor":"`...), eventlog.SignedCursor{Cursor: *current.Cursor}), '"')
		}
		if current.UntilSeq != nil {
			text = strconv.AppendUint(append(text, `,"until_seq":`...), *current.UntilSeq, 10)
		}
		text = append(text, '}')
	}
	return append(text, "]}"...)
}

// ParseBatchRead reverses AppendBatchRead, and validates the result.
func ParseBatchRead(body []byte) (ranges []StoreRange, err error) {
	err = scanObject(body, true, func(name, value []byte) (err error) {
		if string(name) != "stores" {
			return errUnknownField
		}
		ranges, err = decodeList(value, MaxBatchStoreCount, decodeStoreRange)
		return err
	})
	if err != nil {
		return nil, err
	}
	if ranges == nil {
		return nil, newInvalidError("stores is missing")
	}
	isListed := make(map[string]bool, len(ranges))
	for _, current := range ranges {
		if isListed[current.StoreID] {
			return nil, newInvalidError("stores has %q twice", current.StoreID)
		}
		isListed[current.StoreID] = true
	}
	return ranges, nil
}

func decodeStoreRange(data []byte) (result StoreRange, err error) {
	err = scanObject(data, true, func(name, value []byte) (err error) {
		switch string(name) {
		case "store_id":
			result.StoreID, err = decodeString(value)
		case "cursor":
			var cursor *eventlog.SignedCursor
			if cursor, err = decodeCursor(value); cursor != nil {
				result.Cursor = &cursor.Cursor
			}
		case "until_seq":
			var seq uint64
			if seq, err = decodeNumber(value); !isNull(value) {
				result.UntilSeq = &seq
			}
		default:
			err = errUnknownField
		}
		return err
	})
	if err == nil {
		err = eventlog.ValidateName("store_id", result.StoreID)
	}
	return result, err
}

// StoreEvents is the answer to one StoreRange. It has either Error or the other fields.
type StoreEvents struct {
	StoreID string
	Events  []Event
	// Cursor follows Events. HasMore reports that the range continues there.
	Cursor  eventlog.Cursor
	HasMore bool
	Error   *Error
}

// AppendStoreStart begins an element of a BatchPage. Events with commas between them, and then AppendStoreEnd, must follow.
func AppendStoreStart(text []byte, storeID string) []byte {
	return append(appendString(append(text, `{"store_id":`...), storeID), `,"events":[`...)
}

// AppendStoreEnd ends an element of a BatchPage.
func AppendStoreEnd(text []byte, cursor eventlog.Cursor, hasMore bool) []byte {
	text = appendCursor(append(text, `],"cursor":"`...), eventlog.SignedCursor{Cursor: cursor})
	return append(strconv.AppendBool(append(text, `","has_more":`...), hasMore), '}')
}

// AppendStoreError appends the element of a BatchPage for a store that cannot be read.
func AppendStoreError(text []byte, storeID string, failure *Error) []byte {
	encoded, _ := json.Marshal(failure) // Its fields cannot fail.
	return append(append(append(appendString(append(text, `{"store_id":`...), storeID), `,"error":`...), encoded...), '}')
}

// BatchPage answers some of the ranges of a request, in any order.
type BatchPage struct{ Stores []StoreEvents }

// DecodeJSON shares memory with data. Unlike json.Unmarshal, it does not scan data twice beforehand.
func (p *BatchPage) DecodeJSON(data []byte) error {
	return scanObject(data, false, func(name, value []byte) (err error) {
		if string(name) != "stores" {
			return errUnknownField
		}
		p.Stores, err = decodeList(value, MaxBatchStoreCount, decodeStoreEvents)
		return err
	})
}

func decodeStoreEvents(data []byte) (result StoreEvents, err error) {
	err = scanObject(data, false, func(name, value []byte) (err error) {
		switch string(name) {
		case "store_id":
			result.StoreID, err = decodeString(value)
		case "events":
			result.Events, err = decodeList(value, math.MaxInt, func(data []byte) (Event, error) { return decodeEvent(data, false) })
		case "cursor":
			var cursor *eventlog.SignedCursor
			if cursor, err = decodeCursor(value); cursor != nil {
				result.Cursor = cursor.Cursor
			}
		case "has_more":
			result.HasMore = string(value) == "true"
		case "error":
			err = json.Unmarshal(value, &result.Error)
		default:
			err = errUnknownField
		}
		return err
	})
	return result, err
}
