package schemas

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// binding requires a field of an event's data to equal a claim of its author's token, or an element of that claim.
type binding struct {
	field, claim jsontext.Pointer
	claimName    string
}

// newBinding takes claimName for a JSON pointer only if it starts with a slash, because some names are URLs.
func newBinding(field jsontext.Pointer, claimName string) (binding, error) {
	added := binding{field, jsontext.Pointer(claimName), claimName}
	if !strings.HasPrefix(claimName, "/") {
		added.claim = jsontext.Pointer("").AppendToken(claimName)
	}
	if !field.IsValid() {
		return added, fmt.Errorf(`field %.256q is no JSON pointer, such as "/by"`, field)
	}
	if claimName == "" || !added.claim.IsValid() {
		return added, fmt.Errorf(`field %.256q has the claim %.256q, expected a name such as "sub" or a JSON pointer`, field, claimName)
	}
	return added, nil
}

func (b binding) checkData(data any, claims []byte) error {
	actual, err := findValue(data, b.field)
	if err != nil {
		return fmt.Errorf("%w, and must equal the token's claim %q", err, b.claimName)
	}
	expected, _, err := decodeValue(claims, MaxValueCount)
	if err == nil {
		expected, err = findValue(expected, b.claim)
	}
	if err != nil || expected == nil {
		return fmt.Errorf("the token has no claim %q", b.claimName)
	}
	isMatch := func(value any) bool { return reflect.DeepEqual(value, actual) }
	if elements, _ := expected.([]any); isMatch(expected) || slices.ContainsFunc(elements, isMatch) {
		return nil
	}
	return fmt.Errorf("it must equal the token's claim %q", b.claimName)
}

func findValue(value any, pointer jsontext.Pointer) (any, error) {
	for token := range pointer.Tokens() {
		isFound := false
		switch parent := value.(type) {
		case map[string]any:
			for name := range parent {
				// A reducer that uses Go's encoding/json would read that member instead.
				if name != token && strings.EqualFold(name, token) {
					return nil, fmt.Errorf("it is ambiguous beside %q", name)
				}
			}
			value, isFound = parent[token]
		case []any:
			if index, err := strconv.Atoi(token); err == nil && index >= 0 && index < len(parent) {
				value, isFound = parent[index], true
			}
		}
		if !isFound {
			return nil, errors.New("it is missing")
		}
	}
	return value, nil
}
