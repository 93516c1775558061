package schemas

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// A check may apply this many subschemas: the base, and more for each value of the event, up to the maximum.
const baseStepCount, stepsPerValue, maxStepCount = 4096, 64, 1 << 18

var errSkipped = errors.New("skipped")

// stepLimiter bounds the validator, which cannot be cancelled, and takes exponential time if several subschemas
// descend into one recursive value. It uses each subschema's Format, the only hook that precedes the descent.
type stepLimiter struct {
	// mutex is held during a check, because the hook gets no context.
	mutex          sync.Mutex
	remainingCount int
	isInstalled    map[*jsonschema.Schema]bool
}

func (l *stepLimiter) validate(validator *jsonschema.Schema, data any, valueCount int) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stepCount := min(baseStepCount+stepsPerValue*valueCount, maxStepCount)
	l.remainingCount = stepCount
	err := validator.Validate(data)
	if l.remainingCount < 0 {
		return fmt.Errorf("the check exceeds %d steps", stepCount)
	}
	return err
}

// install adds the hooks to root and to everything that it refers to.
func (l *stepLimiter) install(root *jsonschema.Schema) error {
	for pending := []*jsonschema.Schema{root}; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		if l.isInstalled[current] {
			continue
		}
		if l.isInstalled[current] = true; current.DynamicRef != nil || current.RecursiveRef != nil {
			return errors.New("$dynamicRef and $recursiveRef are not supported; use $ref")
		}
		addHook(current, func(any) error {
			if l.remainingCount--; l.remainingCount < 0 {
				return errSkipped
			}
			return nil
		})
		for _, alternative := range slices.Concat(current.AnyOf, current.OneOf) {
			checkConstantsFirst(alternative)
		}
		for _, field := range reflect.ValueOf(current).Elem().Fields() {
			if field.CanInterface() {
				pending = appendSubschemas(pending, field)
			}
		}
	}
	for _, probe := range []any{nil, map[string]any{}} {
		if failure, isFailure := errors.AsType[*jsonschema.ValidationError](l.validate(root, probe, 1)); isFailure && hasCycle(failure) {
			return errors.New("$ref leads back to the same schema for the same value")
		}
	}
	return nil
}

func addHook(schema *jsonschema.Schema, check func(any) error) {
	next := schema.Format
	if next == nil {
		schema.Format = &jsonschema.Format{Validate: check}
		return
	}
	schema.Format = &jsonschema.Format{Name: next.Name, Validate: func(value any) error {
		if err := check(value); err != nil {
			return err
		}
		return next.Validate(value)
	}}
}

// checkConstantsFirst makes a tagged union linear: an alternative with another tag fails before it descends.
func checkConstantsFirst(alternative *jsonschema.Schema) {
	const maxReferenceCount = 8
	for current, count := alternative, 0; current != nil && count < maxReferenceCount; current, count = current.Ref, count+1 {
		for name, property := range current.Properties {
			var tags []any
			if property.Const != nil {
				tags = []any{*property.Const}
			} else if property.Enum != nil {
				tags = property.Enum.Values
			} else {
				continue
			}
			addHook(alternative, func(value any) error {
				members, _ := value.(map[string]any)
				if tag, isText := members[name].(string); isText && !slices.Contains(tags, any(tag)) {
					return errSkipped
				}
				return nil
			})
		}
	}
}

// appendSubschemas uses reflection, so that it also finds the keywords of a later version of the library.
func appendSubschemas(schemas []*jsonschema.Schema, value reflect.Value) []*jsonschema.Schema {
	switch value.Kind() {
	case reflect.Interface:
		return appendSubschemas(schemas, value.Elem())
	case reflect.Slice, reflect.Map:
		for _, element := range value.Seq2() {
			schemas = appendSubschemas(schemas, element)
		}
	case reflect.Pointer:
		if schema, isSchema := value.Interface().(*jsonschema.Schema); isSchema && schema != nil {
			return append(schemas, schema)
		}
	default:
	}
	return schemas
}

func hasCycle(failure *jsonschema.ValidationError) bool {
	_, isCycle := failure.ErrorKind.(*kind.RefCycle)
	return isCycle || slices.ContainsFunc(failure.Causes, hasCycle)
}
