package syncstate_test

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// This file holds the app and the notation of spec/scenarios/README.md.

var errConstraint = errors.New("constraint failed")

func reduceScenarioEvent(transaction syncstate.Transaction, event *eventlog.Event) error {
	if len(event.Topics) > 0 {
		return errors.New("the reducer has received topics")
	}
	if _, isSet := transaction.Get(getDataKey(event)); event.Type == "handover" && !isSet {
		return nil
	}
	trail, _ := transaction.Get("trail")
	ids := append(strings.FieldsFunc(string(trail), func(character rune) bool { return character == '+' }), event.ID)
	if event.Type == "number" {
		ids[len(ids)-1] += fmt.Sprintf("~%d", transaction.GetSeq())
	}
	transaction.Set("trail", []byte(strings.Join(ids[max(0, len(ids)-6):], "+")))
	key := getDataKey(event)
	switch _, isSet := transaction.Get(key); {
	case event.Type == "claim":
		transaction.Set(key, []byte(event.ClientID))
	case event.Type == "release":
		transaction.Delete(key)
	case event.Type == "fail" || (event.Type == "strict" && isSet) || (event.Type == "early" && transaction.GetSeq() > 8):
		return errConstraint
	}
	return nil
}

func rebaseScenarioEvent(view syncstate.View, event *eventlog.Event) syncstate.Decision {
	trail, _ := view.Get("trail")
	switch owner, isSet := view.Get(getDataKey(event)); {
	case event.Type == "claim" && isSet:
		return syncstate.Decision{IsDropped: true, Reason: "claimed by " + string(owner)}
	case event.Type == "stamp":
		event.Data = []byte(strconv.Quote(string(trail)))
	case event.Type == "rekey":
		event.ConflictKeys, event.Topics = eventlog.Scope{getDataKey(event)}, nil
	case event.Type == "retopic":
		event.Topics = []string{string(trail) + "!"}
	case event.Type == "widen":
		event.ConflictKeys = nil
	case event.Type == "grow" && isSet:
		event.Data = createData(700_000)
	case event.Type == "invalid":
		event.Type = ""
	case event.Type == "throw":
		panic("rebase failed")
	default:
		return syncstate.Decision{}
	}
	return syncstate.Decision{Replacement: event}
}

func getDataKey(event *eventlog.Event) string { return strings.Trim(string(event.Data), `"`) }

func createData(size int) []byte { return []byte(`"` + strings.Repeat("x", size-2) + `"`) }

var eventPattern = regexp.MustCompile(`^(.+?)/(.*?)(?:\{(\d+)\.\.(\d+)\})?:(.*?):(?:#(\d+)|([^@]*))(@.*)?$`)

func parseEvents(words []string) (records []eventlog.Record) {
	for _, word := range words {
		match := eventPattern.FindStringSubmatch(word)
		event := eventlog.Event{ClientID: match[1], ID: match[2], Type: match[5], Data: []byte(match[7])}
		if size, err := strconv.Atoi(match[6]); err == nil {
			event.Data = createData(size)
		}
		if keys, hasKeys := strings.CutPrefix(match[8], "@"); hasKeys {
			keys, topics, hasTopics := strings.Cut(keys, "^")
			if hasTopics {
				event.Topics = strings.Split(topics, ",")
			}
			event.ConflictKeys = append(eventlog.Scope{}, strings.FieldsFunc(keys, func(character rune) bool { return character == ',' })...)
		}
		first, _ := strconv.Atoi(match[3])
		last, _ := strconv.Atoi(match[4])
		for counter := first; counter <= last; counter++ {
			if match[3] != "" {
				event.ID = match[2] + strconv.Itoa(counter)
			}
			records = append(records, eventlog.NewRecord(&event))
		}
	}
	return records
}

func formatScope(scope eventlog.Scope) string {
	if scope.IsWholeStore() {
		return ""
	}
	return "@" + strings.Join(scope, ",")
}

func formatEvent(event *eventlog.Event) string {
	data := string(event.Data)
	if len(data) > 60 {
		data = "#" + strconv.Itoa(len(data))
	}
	text := fmt.Sprintf("%s/%s:%s:%s%s", event.ClientID, event.ID, event.Type, data, formatScope(event.ConflictKeys))
	if len(event.Topics) > 0 {
		text += "^" + strings.Join(event.Topics, ",")
	}
	if event.Seq != 0 {
		return fmt.Sprintf("%d=%s", event.Seq, text)
	}
	return text
}

// maxListLength keeps written scenarios readable. Generated ones print every element.
var maxListLength = 8

// abbreviateList replaces the middle of a long list with its length.
func abbreviateList(elements []string) []string {
	if len(elements) <= maxListLength {
		return elements
	}
	return []string{elements[0], fmt.Sprintf("(%d more)", len(elements)-2), elements[len(elements)-1]}
}
