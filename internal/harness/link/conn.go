package link

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

var readBuffers = sync.Pool{New: func() any { return new([maxSegmentSize]byte) }}

// delayedConn is the device's end of a connection whose bytes pass through the
// link's queues. A goroutine reads the socket eagerly, so that arrival times do
// not depend on when the device reads.
type delayedConn struct {
	link   *Link
	socket *net.TCPConn
	// readMutex and writeMutex admit one waiter to each timer.
	readMutex, writeMutex sync.Mutex

	up, down                    pipe
	readTimer, flushTimer       *time.Timer
	readDeadline, writeDeadline time.Time
	// err, if set, is the result of every call of the device.
	err error
	// isSilenced means that a silent outage has separated the two ends for good.
	isSilenced, isFlushing bool
}

func newDelayedConn(link *Link, socket *net.TCPConn) *delayedConn {
	c := &delayedConn{link: link, socket: socket, readTimer: time.NewTimer(Forever)}
	c.up.queue, c.down.queue = &link.queues[Up], &link.queues[Down]
	c.flushTimer = time.AfterFunc(Forever, c.flush)
	go c.receive()
	return c
}

func getTimeUntil(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return Forever
	}
	return time.Until(deadline)
}

func (c *delayedConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	for c.err == nil {
		timeout, now, size := getTimeUntil(c.readDeadline), c.link.clock.Now(), 0
		if timeout <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
		for size < len(buffer) && c.down.getReceiveDelay(now) <= 0 && c.down.segments[0].err == nil {
			size += copy(buffer[size:], c.down.take(len(buffer)-size))
		}
		delay := c.down.getReceiveDelay(now)
		switch {
		case size > 0 || len(buffer) == 0:
			return size, nil
		case delay <= 0:
			return 0, c.down.segments[0].err
		}
		waitForTimer(&c.link.mutex, c.readTimer, min(delay, timeout))
	}
	return 0, c.err
}

// wakeReader moves the timer of a waiting Read to its next event.
func (c *delayedConn) wakeReader() {
	c.readTimer.Reset(min(c.down.getReceiveDelay(c.link.clock.Now()), getTimeUntil(c.readDeadline)))
}

// receive moves bytes from the socket into the down queue until the socket ends.
func (c *delayedConn) receive() {
	for {
		data, err := c.readSocket()
		c.link.mutex.Lock()
		for c.err == nil && !c.isSilenced {
			now := c.link.clock.Now()
			if delay := c.down.getSendDelay(now, len(data)); delay > 0 {
				c.down.waitForSpace(&c.link.mutex, delay)
				continue
			}
			wasEmpty := len(c.down.segments) == 0
			c.link.byteCount.Add(int64(len(data)))
			if c.down.add(now, data); err != nil {
				c.down.addEnd(now, err)
			}
			if wasEmpty {
				c.wakeReader()
			}
			break
		}
		if err != nil && c.isSilenced {
			resetSocket(c.socket)
		}
		c.link.mutex.Unlock()
		if err != nil {
			return
		}
	}
}

// readSocket borrows a buffer only once the socket is readable.
func (c *delayedConn) readSocket() (data []byte, err error) {
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	waitErr := raw.Read(func(descriptor uintptr) bool {
		buffer := readBuffers.Get().(*[maxSegmentSize]byte)
		defer readBuffers.Put(buffer)
		size := 0
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			size, err = syscall.Read(int(descriptor), buffer[:])
		}
		if size > 0 {
			data = slices.Clone(buffer[:size])
		} else if err == nil {
			err = io.EOF
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	if waitErr != nil {
		return nil, waitErr
	}
	return data, err
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	for writtenSize := 0; ; {
		timeout, now := getTimeUntil(c.writeDeadline), c.link.clock.Now()
		switch {
		case c.err != nil:
			return writtenSize, c.err
		case timeout <= 0:
			return writtenSize, os.ErrDeadlineExceeded
		case c.isSilenced || writtenSize == len(data):
			return len(data), nil
		}
		part := data[writtenSize:min(len(data), writtenSize+maxSegmentSize)]
		if delay := c.up.getSendDelay(now, len(part)); delay > 0 {
			c.up.waitForSpace(&c.link.mutex, min(delay, timeout))
			continue
		}
		c.up.add(now, slices.Clone(part))
		c.link.byteCount.Add(int64(len(part)))
		c.scheduleFlush(now)
		writtenSize += len(part)
	}
}

func (c *delayedConn) scheduleFlush(now time.Duration) {
	if !c.isFlushing {
		c.isFlushing = true
		c.flushTimer.Reset(c.up.getReceiveDelay(now))
	}
}

// flush writes the segments that have arrived at the server's end to the socket.
func (c *delayedConn) flush() {
	c.link.mutex.Lock()
	var buffers net.Buffers
	now := c.link.clock.Now()
	for c.up.getReceiveDelay(now) <= 0 && c.up.segments[0].err == nil {
		buffers = append(buffers, c.up.take(maxSegmentSize))
	}
	isEnd := c.up.getReceiveDelay(now) <= 0
	c.link.mutex.Unlock()

	// The goroutine that reads the socket reports a failure.
	_, _ = buffers.WriteTo(c.socket)
	if isEnd {
		c.socket.Close()
	}

	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	c.isFlushing = false
	if isEnd {
		c.link.removeConnection(c)
	} else if len(c.up.segments) > 0 {
		c.scheduleFlush(c.link.clock.Now())
	}
}

// Close lets the queued bytes, and then the end of the stream, reach the server.
func (c *delayedConn) Close() error {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	if c.err == nil && !c.isSilenced {
		now := c.link.clock.Now()
		c.up.addEnd(now, io.EOF)
		c.scheduleFlush(now)
	}
	c.fail(net.ErrClosed)
	return nil
}

func (c *delayedConn) fail(err error) {
	c.err = err
	c.down.clear()
	c.up.wakeSender()
	c.readTimer.Reset(0)
}

func (c *delayedConn) interrupt(isSilent bool) bool {
	c.up.clear()
	if c.isSilenced && !c.link.isClosed {
		return false
	}
	// A stream that the server has ended has no goroutine left to close the socket.
	hasEnded := len(c.down.segments) > 0 && c.down.segments[len(c.down.segments)-1].err != nil
	c.down.clear()
	c.isSilenced = isSilent
	if !isSilent && c.err == nil {
		c.fail(syscall.ECONNRESET)
	}
	if !isSilent || hasEnded {
		resetSocket(c.socket)
	}
	return !isSilent
}

func (c *delayedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *delayedConn) SetReadDeadline(deadline time.Time) error {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	if c.readDeadline = deadline; c.err == nil {
		c.wakeReader()
	}
	return nil
}

func (c *delayedConn) SetWriteDeadline(deadline time.Time) error {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	c.writeDeadline = deadline
	c.up.wakeSender()
	return nil
}

func (c *delayedConn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *delayedConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }
