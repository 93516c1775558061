package syncstate

// deque is a slice that grows at its end and shrinks at both. Unlike append, it reuses
// the space at the front, which spares a busy store an allocation for every few replays.
type deque[T any] struct {
	items  []T
	buffer []T // the whole array of items
}

func (d *deque[T]) push(item T) {
	if count := len(d.items); count == cap(d.items) {
		if size := len(d.buffer); 2*count >= size {
			d.buffer = make([]T, 2*count+1)
		} else if size > maxRetainedWriteCount && 16*count < size {
			d.buffer = make([]T, size/2)
		}
		copy(d.buffer, d.items)
		clear(d.items) // They do not overlap the copies, which end in the first half.
		d.items = d.buffer[:count]
	}
	d.items = append(d.items, item)
}

func (d *deque[T]) removeFirst(count int) {
	clear(d.items[:count])
	d.items = d.items[count:]
}

func (d *deque[T]) truncate(count int) {
	clear(d.items[count:])
	d.items = d.items[:count]
}
