package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

// This file and test/interop/differential-device.js implement one app. An event of
// editTypes stores its value under its key, except that:
//
//	delete          deletes the key, from reducer version 2 on
//	scan            stores the keys with the prefix instead, and deletes the key during that scan
//	fail            fails in the reducer
//	claim           is dropped if the key exists
//	count           is replaced with a set of the number of keys with the prefix
//	invalid, throw  get an invalid replacement, or fail in the rebase function
var editTypes = []string{"set", "delete", "scan", "fail", "claim", "count", "invalid", "throw"}

// edit is the payload of those events. Keys are code points, because encoding/json would replace a lone surrogate.
type edit struct {
	Key    []rune          `json:"key"`
	Prefix []rune          `json:"prefix,omitzero"`
	Value  json.RawMessage `json:"value"`
}

// decodeKey gives a lone surrogate the three bytes that UTF-8 reserves for it.
func decodeKey(codePoints []rune) string {
	var key []byte
	for _, codePoint := range codePoints {
		if utf16.IsSurrogate(codePoint) {
			key = append(key, 0xed, 0x80|byte(codePoint>>6)&0x3f, 0x80|byte(codePoint)&0x3f)
		} else {
			key = utf8.AppendRune(key, codePoint)
		}
	}
	return string(key)
}

func encodeKey(key string) []rune {
	codePoints := []rune{}
	for key != "" {
		codePoint, size := utf8.DecodeRuneInString(key)
		if codePoint == utf8.RuneError && size == 1 {
			codePoint, size = 0xd000|rune(key[1]&0x3f)<<6|rune(key[2]&0x3f), 3
		}
		codePoints, key = append(codePoints, codePoint), key[size:]
	}
	return codePoints
}

func decodeEdit(event *client.Event) (decoded edit, isEdit bool) {
	isEdit = slices.Contains(editTypes, event.Type) && json.Unmarshal(event.Data, &decoded) == nil
	return decoded, isEdit
}

func newEditReducer(version int) client.Reducer {
	return func(transaction client.Transaction, event *client.Event) (err error) {
		decoded, isEdit := decodeEdit(event)
		key := decodeKey(decoded.Key)
		switch {
		case !isEdit || (event.Type == "delete" && version == 1):
			return nil
		case event.Type == "delete":
			transaction.Delete(key)
			return nil
		case event.Type == "scan":
			keys := [][]rune{}
			for found := range transaction.Scan(decodeKey(decoded.Prefix)) {
				keys = append(keys, encodeKey(found))
				transaction.Delete(key)
			}
			decoded.Value, err = json.Marshal(keys)
		case event.Type == "fail":
			err = errors.New("reducer failed")
		}
		transaction.Set(key, decoded.Value)
		return err
	}
}

func rebaseEdit(view client.View, event *client.Event) client.Decision {
	decoded, _ := decodeEdit(event)
	switch _, isFound := view.Get(decodeKey(decoded.Key)); {
	case event.Type == "claim" && isFound:
		return client.Drop("the key\x00 exists 😀")
	case event.Type == "count":
		data, _ := json.Marshal(edit{Key: decoded.Key, Value: fmt.Append(nil, len(maps.Collect(view.Scan(decodeKey(decoded.Prefix)))))})
		return client.Replace(client.Event{Type: "set", Data: data})
	case event.Type == "invalid":
		return client.Replace(client.Event{Type: event.Type, Data: []byte("{")})
	case event.Type == "throw":
		panic("rebase failed")
	}
	return client.Keep()
}

// differentialDevice runs operations on the Go SDK.
type differentialDevice struct {
	store    *client.Store
	mutex    sync.Mutex
	outcomes []observedResult
}

func reportEvent(event client.LogEvent) reportedEvent {
	return reportedEvent{event.Seq, event.ClientID, event.ID, event.Type, string(event.Data), event.ConflictKeys}
}

func (d *differentialDevice) open(t *testing.T, input operation) {
	options := client.Options{
		StoreID: input.StoreID + "-go", ClientID: "me", Storage: client.SQLite(input.Path + "-go"),
		Server: client.Server{URLs: []string{input.URL}}, StartOffline: true,
		ReducerVersion: input.ReducerVersion, Reduce: newEditReducer(input.ReducerVersion), Rebase: rebaseEdit,
		SkipEvent: func(*client.Event, error) bool { return true },
		OnOutcome: func(outcome client.Outcome) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.outcomes = append(d.outcomes, observedResult{string(outcome.Kind), reportEvent(outcome.Event), outcome.IsReplaced, outcome.Reason})
		},
	}
	d.close(t)
	var err error
	d.store, err = client.Open(options)
	require.NoError(t, err)
}

func (d *differentialDevice) close(t *testing.T) {
	if d.store != nil {
		require.NoError(t, d.store.Close())
	}
}

func (d *differentialDevice) runOperation(t *testing.T, input operation) observation {
	var events []client.Event
	for _, event := range input.Events {
		events = append(events, event.convert())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var err error
	switch input.Name {
	case "open", "recover":
		d.open(t, input)
		// A rebuild from the retained events runs in the background.
		for status := range d.store.Changes(ctx) {
			if !status.IsViewOutdated {
				break
			}
		}
		if input.Name == "recover" {
			d.store.GoOnline()
			require.ErrorIs(t, d.store.WaitUntilSynced(ctx), client.ErrHistoryMismatch)
			d.store.GoOffline()
			err = d.store.Recover(ctx)
		}
	case "commit":
		_, err = d.store.CommitAll(events)
	case "commit-atomic":
		_, err = d.store.CommitAtomic(events)
	case "sync":
		d.store.GoOnline()
		require.NoError(t, d.store.WaitUntilSynced(ctx))
		d.store.GoOffline()
	}
	result := d.observeState(t)
	switch {
	case errors.Is(err, client.ErrInvalid):
		result.ErrorCode = "invalid"
	case errors.Is(err, client.ErrTooLarge):
		result.ErrorCode = "too_large"
	default:
		require.NoError(t, err)
	}
	return result
}

func (d *differentialDevice) observeState(t *testing.T) observation {
	status := d.store.Status()
	result := observation{
		State: string(status.State), Seq: status.Cursor.Seq, Lag: status.Lag, CatchUpProgress: status.CatchUpProgress, PendingCount: status.PendingCount,
		UnrecoverableCount: status.UnrecoverableCount, HasSynced: status.HasSynced, IsViewOutdated: status.IsViewOutdated,
	}
	listEntries := func(view client.View) []observedEntry {
		entries := []observedEntry{}
		for key, value := range view.Scan("") {
			entries = append(entries, observedEntry{Key: encodeKey(key)})
			require.NoError(t, json.Unmarshal(value, &entries[len(entries)-1].Value))
		}
		return entries
	}
	d.store.Query(func(view client.View) { result.View = listEntries(view) })
	d.store.QueryConfirmed(func(view client.View, _ client.Cursor) { result.ConfirmedView = listEntries(view) })
	page, err := d.store.ReadPage(t.Context(), client.PageOptions{IncludePending: true, Limit: 10_000})
	require.NoError(t, err)
	for _, message := range page.Messages {
		result.Messages = append(result.Messages, observedResult{Kind: string(message.Kind), Event: reportEvent(message.Event)})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	result.Outcomes, d.outcomes = d.outcomes, nil
	return result
}
