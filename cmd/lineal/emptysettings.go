package main

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// allowEmptyTag marks a flag whose empty value is harmless.
const allowEmptyTag = "allowempty"

// BeforeResolve is a hook of the parser. It refuses a setting (a flag that has a variable)
// that is present but empty. That is what a template makes of a missing value, and it
// would otherwise turn off authentication, or start a node outside its cluster or its data directory.
func (*commandLine) BeforeResolve(parsed *kong.Context) error {
	arguments := map[*kong.Flag]reflect.Value{}
	for _, element := range parsed.Path {
		if element.Flag != nil {
			arguments[element.Flag] = parsed.Value(element)
		}
	}
	for _, flag := range parsed.Flags() {
		for _, variable := range flag.Envs {
			if variable == "-" || flag.Tag.Has(allowEmptyTag) {
				continue
			}
			if argument, isGiven := arguments[flag]; isGiven {
				if isEmptyValue(argument) {
					return fmt.Errorf("--%s is empty; give it a value or omit it", flag.Name)
				}
			} else if value, isSet := os.LookupEnv(variable); isSet && strings.TrimSpace(value) == "" {
				return fmt.Errorf("%s is empty; give it a value or unset it", variable)
			}
		}
	}
	return nil
}

func isEmptyValue(value reflect.Value) bool {
	switch value.Kind() {
	case reflect.String:
		return strings.TrimSpace(value.String()) == ""
	case reflect.Slice:
		return value.Len() == 0
	default:
		return false
	}
}
