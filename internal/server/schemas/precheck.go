package schemas

import (
	"encoding/json"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// precheck returns true only for a decoded value that the validator would accept. After false, the validator
// decides. It visits each value once, without the validator's allocations, rationals and lock (journal/schemas.md).
type precheck func(value any) bool

// These fields of a jsonschema.Schema assert nothing, and those of precheckedFields are implemented here.
var (
	annotationFields = strings.Fields("DraftVersion Location ID Anchor Title Description Default Comment ReadOnly WriteOnly Examples Deprecated")
	precheckedFields = strings.Fields("Bool Types Const Enum Format Required Properties AdditionalProperties Items2020 MinItems MaxItems MinLength MaxLength Pattern Minimum Maximum")
)

type precheckCache map[*jsonschema.Schema]precheck

func deferToValidator(any) bool { return false }

func (c precheckCache) compile(schema *jsonschema.Schema) precheck {
	if schema == nil {
		return func(any) bool { return true }
	}
	if c[schema] == nil {
		c[schema] = deferToValidator // for a recursive reference
		if schema.Ref != nil && hasOnlyFields(schema, "Ref") {
			c[schema] = c.compile(schema.Ref)
		} else if hasOnlyFields(schema, precheckedFields...) && (schema.Bool == nil || *schema.Bool) {
			c[schema] = c.compileKeywords(schema)
		}
	}
	return c[schema]
}

// hasOnlyFields uses reflection, so that it also finds the keywords of a later version of the library.
func hasOnlyFields(schema *jsonschema.Schema, names ...string) bool {
	for field, value := range reflect.ValueOf(schema).Elem().Fields() {
		if field.IsExported() && !value.IsZero() && !slices.Contains(names, field.Name) && !slices.Contains(annotationFields, field.Name) {
			return false
		}
	}
	return true
}

func (c precheckCache) compileKeywords(schema *jsonschema.Schema) precheck {
	allowsType := func(name string) bool { return schema.Types == nil || slices.Contains(schema.Types.ToStrings(), name) }
	allowsObject, allowsArray, allowsString := allowsType("object"), allowsType("array"), allowsType("string")
	allowsNumber, allowsInteger, allowsBoolean, allowsNull := allowsType("number"), allowsType("integer"), allowsType("boolean"), allowsType("null")
	checkObject, checkElement, format := c.compileObject(schema), c.compile(schema.Items2020), schema.Format
	minimum, maximum := roundBound(schema.Minimum, -1), roundBound(schema.Maximum, 1)
	return func(value any) bool {
		// Only strings are compared, because equal numbers can have different texts.
		if _, isText := value.(string); schema.Const != nil && (!isText || value != *schema.Const) ||
			schema.Enum != nil && (!isText || !slices.Contains(schema.Enum.Values, value)) || format != nil && format.Validate(value) != nil {
			return false
		}
		switch value := value.(type) {
		case map[string]any:
			return allowsObject && checkObject(value)
		case []any:
			return allowsArray && isCountInRange(len(value), schema.MinItems, schema.MaxItems) &&
				!slices.ContainsFunc(value, func(element any) bool { return !checkElement(element) })
		case string:
			return allowsString && isCountInRange(utf8.RuneCountInString(value), schema.MinLength, schema.MaxLength) &&
				(schema.Pattern == nil || schema.Pattern.MatchString(value))
		case json.Number:
			const maxExactLength = 15
			number, err := value.Float64()
			isInteger := !strings.ContainsAny(string(value), ".eE")
			// Rounding keeps the order of two numbers, but can make them equal.
			isInRange := minimum < number && number < maximum || isInteger && len(value) <= maxExactLength && minimum <= number && number <= maximum
			return err == nil && isInRange && (allowsNumber || allowsInteger && isInteger)
		case bool:
			return allowsBoolean
		}
		return allowsNull
	}
}

func (c precheckCache) compileObject(schema *jsonschema.Schema) func(map[string]any) bool {
	memberChecks, checkOther := map[string]precheck{}, c.compile(nil)
	for name, property := range schema.Properties {
		memberChecks[name] = c.compile(property)
	}
	if other, isSchema := schema.AdditionalProperties.(*jsonschema.Schema); isSchema {
		checkOther = c.compile(other)
	} else if schema.AdditionalProperties == false {
		checkOther = deferToValidator
	}
	return func(members map[string]any) bool {
		for name, member := range members {
			checkMember := memberChecks[name]
			if checkMember == nil {
				checkMember = checkOther
			}
			if !checkMember(member) {
				return false
			}
		}
		return !slices.ContainsFunc(schema.Required, func(name string) bool { _, isPresent := members[name]; return !isPresent })
	}
}

// roundBound returns a float that is no looser than bound. sign is -1 for a minimum and 1 for a maximum.
func roundBound(bound *big.Rat, sign int) float64 {
	if bound == nil {
		return math.Inf(sign)
	}
	rounded, isExact := bound.Float64()
	if !isExact {
		return math.Nextafter(rounded, math.Inf(-sign))
	}
	return rounded
}

func isCountInRange(count int, minCount, maxCount *int) bool {
	return (minCount == nil || count >= *minCount) && (maxCount == nil || count <= *maxCount)
}
