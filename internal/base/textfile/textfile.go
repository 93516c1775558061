// Package textfile reads small files as editors and shells save them.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns the content of the file at path without its byte order mark. If that
// mark says UTF-16, the content is converted to UTF-8. Other bytes stay as they are.
func Read(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	return string(content), err
}
