package memory

// Buffer is immutable data that counts once, however many readers hold it.
type Buffer struct {
	Data           []byte
	key            any
	reservation    Reservation
	referenceCount int
}

// sliceKey identifies a slice by its address.
type sliceKey struct {
	start *byte
	size  int
}

// FindBuffer returns a new reference to the buffer with key, or nil if nobody holds one.
func (u *Use) FindBuffer(key any) *Buffer {
	u.account.mutex.Lock()
	defer u.account.mutex.Unlock()
	found := u.buffers[key]
	if found != nil {
		found.referenceCount++
	}
	return found
}

// ShareBuffer empties r and returns a reference to the buffer with key. If there is none,
// data becomes that buffer, and is charged to the owner of r.
func (r *Reservation) ShareBuffer(key any, data []byte) *Buffer {
	r.use.account.mutex.Lock()
	defer r.use.account.unlock()
	shared := r.use.buffers[key]
	if shared == nil {
		shared = &Buffer{Data: data, key: key, reservation: r.use.NewGroupReservation(r.owner, r.group)}
		shared.reservation.setSize(cap(data))
		r.use.buffers[key] = shared
	}
	shared.referenceCount++
	r.setSize(0)
	return shared
}

// RetainSlice charges data, which must not be empty, to owner, even beyond its share.
func (u *Use) RetainSlice(owner string, data []byte) *Buffer {
	empty := u.NewReservation(owner)
	return empty.ShareBuffer(sliceKey{&data[0], len(data)}, data)
}

// Release ends one reference. It accepts nil.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	use := b.reservation.use
	use.account.mutex.Lock()
	defer use.account.unlock()
	if b.referenceCount--; b.referenceCount == 0 {
		delete(use.buffers, b.key)
		b.reservation.setSize(0)
	}
}
