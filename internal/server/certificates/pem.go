package certificates

import (
	"encoding/pem"
	"fmt"
	"strings"

	"github.com/wistera/lineal/internal/base/textfile"
)

// lineSeparator handles concatenated files, which may have a byte order mark or no line break between them.
var lineSeparator = strings.NewReplacer("\uFEFF", "\n", "\r", "\n", "----------BEGIN", "-----\n-----BEGIN")

// readPEMFile returns the file in the form that encoding/pem accepts. That package skips
// a block that it cannot decode, which would silently shorten a chain or a list of authorities.
func readPEMFile(path string) ([]byte, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var normalized []byte
	var expectedCount, blockCount int
	for line := range strings.Lines(lineSeparator.Replace(text)) {
		if line = strings.TrimSpace(line); line != "" {
			normalized = append(append(normalized, line...), '\n')
		}
		if strings.HasPrefix(line, "-----BEGIN ") {
			expectedCount++
		}
	}
	for block, rest := pem.Decode(normalized); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
	}
	if blockCount != expectedCount {
		return nil, fmt.Errorf("%s has %d PEM blocks, of which %d are truncated or malformed", path, expectedCount, expectedCount-blockCount)
	}
	return normalized, nil
}
