package backend

// UnavailableError is a temporary failure of one node. Its text omits that of ErrUnavailable,
// because the other nodes may still serve every store.
type UnavailableError string

func (e UnavailableError) Error() string { return string(e) }
func (UnavailableError) Unwrap() error   { return ErrUnavailable }
