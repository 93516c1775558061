package main

import (
	"fmt"
	"regexp"
	"testing"
)

func TestImportFromAPipeStopsAtARepeatedID(t *testing.T) {
	f := startClientFixture(t, nil)
	// The repetition is in the block of the first occurrence, or in a later one.
	for _, lineCount := range []int{1, 500, 5000} {
		storeID, repeated := fmt.Sprint("crew-", lineCount), regexp.MustCompile(`"seq":1,`).ReplaceAllString(formatLines(1, 1), "")
		input := formatLines(1, lineCount) + "\n" + repeated + formatLines(lineCount+2, lineCount+100) + "{\n"
		f.requireFailure(fmt.Sprintf("line %d: ", lineCount+2), input, "import", storeID)
		f.requireStored(storeID, formatLines(1, lineCount))
	}
}
