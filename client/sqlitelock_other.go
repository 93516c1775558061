//go:build !linux && !darwin

package client

// pinSQLiteLock does nothing: on Windows SQLite's lock belongs to its handle, and the BSDs lack F_OFD_SETLK.
func pinSQLiteLock(string) (release func() error, err error) {
	return func() error { return nil }, nil
}
