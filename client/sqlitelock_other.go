//go:build !linux && !darwin

package client

import (
	"fmt"
	"runtime"
)

// pinSQLiteLock has nothing to do on Windows, where SQLite's lock belongs to its handle. The other systems have no
// lock that keeps SQLite programs out after the app has closed a descriptor of the file.
func pinSQLiteLock(string) (release func() error, err error) {
	if runtime.GOOS != "windows" {
		return nil, fmt.Errorf("SQLite storage needs Linux, macOS or Windows: %s lacks F_OFD_SETLK", runtime.GOOS)
	}
	return func() error { return nil }, nil
}
