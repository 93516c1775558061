package knownbug

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheSymptomIsAnExpectedFailure(t *testing.T) {
	const failure = "    a_test.go:9: \n        \tError Trace:\ta_test.go:9\n        \tMessages:   \t"
	for output, isExpected := range map[string]bool{
		failure + "no leader\n":                                  true,
		failure + "disk full\n":                                  false,
		failure + "disk full\n" + failure + "no leader\n":        false,
		failure + "no leader\npanic: nil map\n":                  false,
		"    a_test.go:8: no leader\n" + failure + "disk full\n": false,
		"    a_test.go:8: no leader\n":                           true,
		"    a_test.go:8: disk full\n":                           false,
	} {
		assert.Equal(t, isExpected, hasOnlySymptom(output, regexp.MustCompile("no leader")), output)
	}
}
