package schemas

import (
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/santhosh-tekuri/jsonschema/v6"
	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// MaxValueCount bounds the JSON values of an event that has a schema, and so the memory of its check.
	MaxValueCount = 1 << 16
	// maxRuleTextLength bounds a part of a reason that can quote the payload, in characters.
	maxRuleTextLength = 300
)

// CheckEvent returns the reason for refusing event, which names the field and the rule, or nil.
// claims is the JSON object of the author's token, or nil.
func (s *Schema) CheckEvent(event *eventlog.Event, claims []byte) error {
	data, rules, err := s.checkData(event)
	if err != nil || rules == nil {
		return err
	}
	for _, rule := range rules.bindings {
		if err := rule.checkData(data, claims); err != nil {
			return describeViolation(event, rule.field, "claims", err.Error())
		}
	}
	return nil
}

// CheckImportedEvent is CheckEvent without the claims, because the importer is not the author.
func (s *Schema) CheckImportedEvent(event *eventlog.Event) error {
	_, _, err := s.checkData(event)
	return err
}

func (s *Schema) checkData(event *eventlog.Event) (data any, rules *typeRules, err error) {
	if rules = s.types[event.Type]; rules == nil {
		if s.refusesOtherTypes {
			err = fmt.Errorf("the store's schema has no type %q, and has refuse_other_types", event.Type)
		}
		return nil, nil, err
	}
	data, valueCount, err := decodeValue(event.Data, MaxValueCount)
	if err == nil && !rules.precheck(data) {
		err = s.steps.validate(rules.validator, data, valueCount)
	}
	if failure, isViolation := errors.AsType[*jsonschema.ValidationError](err); isViolation {
		return nil, nil, describeFailure(event, failure)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("data of type %q cannot be checked against its schema: %.*s", event.Type, maxRuleTextLength, err.Error())
	}
	return data, rules, nil
}

// describeFailure reports the first rule that is violated by itself. An alternative of anyOf or oneOf is not.
func describeFailure(event *eventlog.Event, failure *jsonschema.ValidationError) error {
	rule := ""
	for {
		if path := failure.ErrorKind.KeywordPath(); len(path) > 0 {
			rule = path[0]
		}
		if len(failure.Causes) == 0 || rule == "anyOf" || rule == "oneOf" || rule == "contains" || rule == "propertyNames" {
			break
		}
		failure = failure.Causes[0]
	}
	var field jsontext.Pointer
	for _, token := range failure.InstanceLocation {
		field = field.AppendToken(token)
	}
	return describeViolation(event, field, rule, failure.ErrorKind.LocalizedString(message.NewPrinter(language.English)))
}

func describeViolation(event *eventlog.Event, field jsontext.Pointer, rule, detail string) error {
	if rule != "" {
		rule = fmt.Sprintf("the rule %q of ", rule)
	}
	text := fmt.Sprintf("data%.*s violates %sthe schema of type %q: %.*s", maxRuleTextLength, string(field), rule, event.Type, maxRuleTextLength, detail)
	return errors.New(strings.ToValidUTF8(text, "\uFFFD"))
}
