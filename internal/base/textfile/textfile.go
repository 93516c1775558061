// Package textfile reads text as editors and shells save them.
package textfile

import (
	"os"

	"golang.org/x/text/transform"
)

// Read returns the content of the file at path without its byte order mark. If that
// mark says UTF-16, the content is converted to UTF-8. Other bytes stay as they are.
func Read(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(NewDecoder(), content)
	}
	return string(content), err
}
