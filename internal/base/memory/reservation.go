package memory

import "fmt"

// Reservation is a number of bytes that one owner holds for one use. It must not be
// copied while it holds any, and is not safe for concurrent use.
type Reservation struct {
	use   *Use
	owner string
	// group is empty, or names a second share that limits the reservation.
	group string
	size  int
}

// ShortageError is the refusal of a reservation. It wraps ErrExhausted.
type ShortageError struct {
	UseName string
	// Size is the refused size of the reservation, in bytes.
	Size int
}

func (e *ShortageError) Error() string {
	return fmt.Sprintf("reserve %d bytes for %s: %v", e.Size, e.UseName, ErrExhausted)
}

// Unwrap returns ErrExhausted.
func (e *ShortageError) Unwrap() error { return ErrExhausted }

// NewReservation returns an empty reservation.
func (u *Use) NewReservation(owner string) Reservation { return Reservation{use: u, owner: owner} }

// NewGroupReservation returns an empty reservation that also counts against group, unless
// that is empty. No owner may have the name of a group.
func (u *Use) NewGroupReservation(owner, group string) Reservation {
	return Reservation{use: u, owner: owner, group: group}
}

// Size returns the reserved bytes.
func (r *Reservation) Size() int { return r.size }

// GrowTo reserves at least size bytes, or returns a *ShortageError and changes nothing.
func (r *Reservation) GrowTo(size int) error {
	if size <= r.size {
		return nil
	}
	r.use.account.mutex.Lock()
	defer r.use.account.unlock()
	// A new reservation may not pass its owner's waiters, or a large one could starve.
	isPassing := r.size == 0 && (r.use.shares[r.owner].hasWaiters() || r.group != "" && r.use.shares[r.group].hasWaiters())
	if isPassing || !r.canGrowTo(size) {
		r.use.stats.RefusalCount++
		return &ShortageError{r.use.stats.Name, size}
	}
	r.setSize(size)
	return nil
}

// OverdrawTo is GrowTo for a reservation that must not lose to smaller ones. It succeeds for
// any size unless the owner already exceeds its share by maxExcess bytes.
func (r *Reservation) OverdrawTo(size, maxExcess int) error {
	r.use.account.mutex.Lock()
	defer r.use.account.unlock()
	if r.use.stats.Size > 0 && r.findLimitingSize(r.size) >= r.use.getRoom()+maxExcess {
		r.use.stats.RefusalCount++
		return &ShortageError{r.use.stats.Name, size}
	}
	r.setSize(max(size, r.size))
	return nil
}

// Resize sets the reservation to size bytes, even beyond the owner's share. It is for
// memory that is already allocated.
func (r *Reservation) Resize(size int) {
	if size != r.size {
		r.use.account.mutex.Lock()
		defer r.use.account.unlock()
		r.setSize(size)
	}
}

// Release empties the reservation, which remains usable.
func (r *Reservation) Release() { r.Resize(0) }

// ExceedsShareFraction reports whether the owner or group of r, apart from r, holds more than fraction of its share.
func (r *Reservation) ExceedsShareFraction(fraction float64) bool {
	r.use.account.mutex.Lock()
	defer r.use.account.mutex.Unlock()
	return float64(r.findLimitingSize(0)) > fraction*float64(max(r.use.getRoom(), 0))
}

// canGrowTo never refuses the first reservation of an idle use, so that a waiter of any size proceeds.
func (r *Reservation) canGrowTo(size int) bool {
	return r.use.stats.Size == 0 || r.findLimitingSize(size) <= r.use.getRoom()
}

// findLimitingShare returns the name and the size of the owner's or the group's share,
// whichever would be larger if r had size bytes.
func (r *Reservation) findLimitingShare(size int) (name string, shareSize int) {
	ownerSize := r.use.shares[r.owner].getSize() + size - r.size
	if r.group != "" {
		if groupSize := r.use.shares[r.group].getSize() + size/groupShareFactor - r.size/groupShareFactor; groupSize > ownerSize {
			return r.group, groupSize
		}
	}
	return r.owner, ownerSize
}

func (r *Reservation) findLimitingSize(size int) int {
	_, shareSize := r.findLimitingShare(size)
	return shareSize
}

func (r *Reservation) setSize(size int) {
	if r.group != "" {
		r.use.growShare(r.group, size/groupShareFactor-r.size/groupShareFactor)
	}
	growth := size - r.size
	r.size = size
	r.use.stats.Size += growth
	r.use.account.freeSize -= growth
	r.use.growShare(r.owner, growth)
}
