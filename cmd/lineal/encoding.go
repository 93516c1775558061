package main

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// checkEncoding precedes the parser, which replaces each byte that is not UTF-8 and so makes
// distinct names equal. Its errors omit the value, which may be a secret.
func checkEncoding(arguments, environment []string) error {
	for index, argument := range arguments {
		if !utf8.ValidString(argument) {
			return fmt.Errorf("argument %d is not UTF-8", index+1)
		}
	}
	for _, variable := range environment {
		if name, value, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "LINEAL_") && !utf8.ValidString(value) {
			return fmt.Errorf("the value of %s is not UTF-8", name)
		}
	}
	return nil
}
