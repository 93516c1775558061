// Package schemas checks events against the rules that an operator has set for their store's prefix.
package schemas

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// MaxDocumentSize bounds the document of one prefix, without whitespace, in bytes.
	MaxDocumentSize = 256 << 10
	sharedURL       = "lineal:///shared"
)

// document is the format of an operator's file.
type document struct {
	Types map[string]jsontext.Value `json:"types"`
	// Shared holds the definitions that a type refers to as "shared#/NAME".
	Shared jsontext.Value `json:"shared"`
	// Claims maps an event type and a JSON pointer into its data to a claim of the token.
	Claims            map[string]map[jsontext.Pointer]string `json:"claims"`
	RefusesOtherTypes bool                                   `json:"refuse_other_types"`
	MinReducerVersion uint64                                 `json:"min_reducer_version"`
}

// Schema is a compiled document. It is safe for concurrent use.
type Schema struct {
	// MinReducerVersion is the lowest reducer version of a device that may push.
	MinReducerVersion uint64
	// HasClaims reports that it binds a field to a claim.
	HasClaims bool
	// Document is the text that was compiled.
	Document string

	types             map[string]*typeRules
	refusesOtherTypes bool
	steps             stepLimiter
}

type typeRules struct {
	precheck  precheck
	validator *jsonschema.Schema
	bindings  []binding
}

// Compile parses a document. Its errors wrap eventlog.ErrInvalid or eventlog.ErrTooLarge.
func Compile(text []byte) (*Schema, error) {
	if len(text) > MaxDocumentSize {
		return nil, fmt.Errorf("schema has %d bytes, maximum %d: %w", len(text), MaxDocumentSize, eventlog.ErrTooLarge)
	}
	schema, err := compileDocument(text)
	if err != nil {
		return nil, fmt.Errorf("schema: %w: %w", err, eventlog.ErrInvalid)
	}
	schema.Document = string(text)
	return schema, nil
}

func compileDocument(text []byte) (*Schema, error) {
	var parsed document
	if err := json.Unmarshal(text, &parsed, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("expected an object with types, shared, claims, refuse_other_types or min_reducer_version (%w)", err)
	}
	if len(parsed.Types)+len(parsed.Claims) == 0 && parsed.MinReducerVersion == 0 {
		return nil, errors.New("it has no types, claims or min_reducer_version")
	}
	schema := &Schema{MinReducerVersion: parsed.MinReducerVersion, types: map[string]*typeRules{}, refusesOtherTypes: parsed.RefusesOtherTypes}
	schema.steps.isInstalled = map[*jsonschema.Schema]bool{}
	compiler := jsonschema.NewCompiler()
	compiler.DefaultDraft(jsonschema.Draft2020)
	compiler.AssertFormat()
	compiler.UseLoader(refusingLoader{})
	if parsed.Shared != nil {
		if err := addResource(compiler, sharedURL, parsed.Shared); err != nil {
			return nil, fmt.Errorf("shared: %w", err)
		}
	}
	prechecks := precheckCache{}
	for _, eventType := range slices.Sorted(maps.Keys(parsed.Types)) {
		// Each type is a resource of its own, so that "#" means the same as in a file with only its schema.
		rules, location := &typeRules{}, "lineal:///type-"+url.QueryEscape(eventType)
		err := errors.Join(eventlog.ValidateName("type", eventType), addResource(compiler, location, parsed.Types[eventType]))
		if err == nil {
			rules.validator, err = compiler.Compile(location)
		}
		if err != nil {
			return nil, fmt.Errorf("type %.256q: %w", eventType, err)
		}
		rules.precheck, schema.types[eventType] = prechecks.compile(rules.validator), rules
	}
	// Types share subschemas, and a precheck must not call their hooks.
	for _, eventType := range slices.Sorted(maps.Keys(schema.types)) {
		if err := schema.steps.install(schema.types[eventType].validator); err != nil {
			return nil, fmt.Errorf("type %.256q: %w", eventType, err)
		}
	}
	for _, eventType := range slices.Sorted(maps.Keys(parsed.Claims)) {
		// A misspelled type would silently bind nothing.
		if schema.types[eventType] == nil {
			return nil, fmt.Errorf("claims has the type %.256q, which types lacks; add it there, with the schema true if it has no other rule", eventType)
		}
		for _, field := range slices.Sorted(maps.Keys(parsed.Claims[eventType])) {
			added, err := newBinding(field, parsed.Claims[eventType][field])
			if err != nil {
				return nil, fmt.Errorf("claims of type %q: %w", eventType, err)
			}
			schema.types[eventType].bindings, schema.HasClaims = append(schema.types[eventType].bindings, added), true
		}
	}
	return schema, nil
}

func addResource(compiler *jsonschema.Compiler, location string, text jsontext.Value) error {
	value, _, err := decodeValue(text, MaxDocumentSize)
	if err != nil {
		return err
	}
	return compiler.AddResource(location, value)
}

// refusingLoader replaces the library's default, which reads local files.
type refusingLoader struct{}

func (refusingLoader) Load(string) (any, error) {
	return nil, errors.New(`a node loads no other document; put the definition into "shared", and refer to it as "shared#/NAME"`)
}
