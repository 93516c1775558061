package link

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// delayedConn is the device's end of a connection whose bytes pass through the
// link's queues. The link's loop reads the socket eagerly, so that arrival times do not
// depend on when the device reads. The link's mutex guards all fields.
type delayedConn struct {
	link *Link
	// descriptor is a non-blocking socket, or -1 once that is closed.
	descriptor int
	up, down   pipe
	// changed wakes the calls that wait. Each sets its flag first.
	changed                          sync.Cond
	isReaderWaiting, isWriterWaiting bool
	readDeadline, writeDeadline      time.Time
	// receiver is nil unless the device polls; see PolledConn.
	receiver          Task
	isReceiverWaiting bool
	// writeSize is the number of bytes for which a Write waits.
	writeSize int
	readCount int
	// receiveTime is that of the latest read of the socket. delaysAcks is whether the kernel should still be in that mode.
	receiveTime time.Duration
	delaysAcks  bool
	// timerTime is when the earliest timer is due, or Forever.
	timerTime time.Duration

	// isReadable means that the socket may hold bytes, and isEnding that their end
	// follows. hasEnded means that the end was read.
	isReadable, isEnding, hasEnded bool
	// isSilenced means that a silent outage has separated the two ends for good.
	isSilenced bool
	// err, if set, is the result of every call of the device.
	err                         error
	localAddress, remoteAddress net.Addr
}

// newDelayedConn closes socket and keeps a duplicate, which the runtime does not poll.
func newDelayedConn(link *Link, socket *net.TCPConn) (*delayedConn, error) {
	defer socket.Close()
	c := &delayedConn{link: link, timerTime: Forever, localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr()}
	c.up.queue, c.down.queue, c.changed.L = &link.queues[Up], &link.queues[Down], &link.mutex
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { c.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	if err := c.link.loop.addSocket(c); err != nil {
		return nil, errors.Join(err, unix.Close(c.descriptor))
	}
	return c, nil
}

func getTimeUntil(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return Forever
	}
	return time.Until(deadline)
}

func (c *delayedConn) Read(buffer []byte) (int, error) {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	for c.err == nil {
		if getTimeUntil(c.readDeadline) <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
		now := c.link.clock.Now()
		if size, err := c.takeArrived(now, buffer); size > 0 || err != nil || len(buffer) == 0 {
			c.updateTimer(now)
			return size, err
		}
		c.isReaderWaiting = true
		c.updateTimer(now)
		c.changed.Wait()
	}
	return 0, c.err
}

func (c *delayedConn) takeArrived(now time.Duration, buffer []byte) (int, error) {
	size, err := c.down.peek(now, buffer)
	if size > 0 {
		c.down.discard(size)
		if c.readCount++; c.readCount == 1 && hasDataAfterHeaders(buffer[:size]) {
			c.readCount++ // The first message came with the response to the upgrade.
		}
		c.link.trace.recordRead(now, c.down.entryTime, c.readCount)
	}
	return size, err
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	for writtenSize := 0; ; {
		switch {
		case c.err != nil:
			return writtenSize, c.err
		case getTimeUntil(c.writeDeadline) <= 0:
			return writtenSize, os.ErrDeadlineExceeded
		case c.isSilenced || writtenSize == len(data):
			return len(data), nil
		}
		now, part := c.link.clock.Now(), data[writtenSize:min(len(data), writtenSize+maxSegmentSize)]
		if c.receiver == nil && c.up.getSendDelay(now, len(part)) > 0 {
			c.isWriterWaiting, c.writeSize = true, len(part)
			c.updateTimer(now)
			c.changed.Wait()
			continue
		}
		if c.up.add(now, part); c.up.queue.idleTime > now+minUploadDelay {
			c.link.trace.addPeriod(Uploading, now, c.up.queue.idleTime)
		}
		c.link.byteCounts[Up].Add(int64(len(part)))
		c.updateTimer(now)
		writtenSize += len(part)
	}
}

// getWakeDelay returns the time until a waiting call can continue.
func (c *delayedConn) getWakeDelay(now time.Duration) time.Duration {
	delay := Forever
	if c.isReaderWaiting {
		delay = min(c.down.getReceiveDelay(now), getTimeUntil(c.readDeadline))
	}
	if c.isWriterWaiting {
		delay = min(delay, c.up.getSendDelay(now, c.writeSize), getTimeUntil(c.writeDeadline))
	}
	return delay
}

func (c *delayedConn) getReceiverDelay(now time.Duration) time.Duration {
	switch {
	case !c.isReceiverWaiting:
		return Forever
	case c.err != nil:
		return 0
	}
	return c.down.getReceiveDelay(now)
}

func (c *delayedConn) wakeCalls() {
	c.isReaderWaiting, c.isWriterWaiting = false, false
	c.changed.Broadcast()
}

// updateTimer must follow every change that may give the loop work sooner.
func (c *delayedConn) updateTimer(now time.Duration) {
	delay := min(c.getWakeDelay(now), c.getReceiverDelay(now), c.up.getReceiveDelay(now))
	if c.isReadable {
		delay = min(delay, c.down.getSendDelay(now, maxSegmentSize))
	}
	if delay == Forever {
		return
	}
	if dueTime := c.link.clock.getOrigin() + now + max(delay, 0); dueTime < c.timerTime {
		c.timerTime = dueTime
		c.link.loop.addTimer(c, dueTime)
	}
}

// Run handles a timer. It ignores one that an earlier timer has replaced.
func (c *delayedConn) Run() {
	c.link.mutex.Lock()
	elapsed := time.Since(processStart)
	if elapsed < c.timerTime {
		c.link.mutex.Unlock()
		return
	}
	c.timerTime = Forever
	c.advanceAndUnlock(elapsed-c.link.clock.getOrigin(), 0)
}

func (c *delayedConn) handleReadable(isEnding bool) {
	c.link.mutex.Lock()
	// Bytes that a full queue has held up enter it now. The limit guards against a step of the wall clock.
	maxAge := time.Second
	if c.isReadable {
		maxAge = 0
	}
	c.isReadable, c.isEnding = !c.hasEnded && c.descriptor >= 0, c.isEnding || isEnding
	c.advanceAndUnlock(c.link.clock.Now(), maxAge)
}

// advanceAndUnlock does all work that is due. The receiver runs without the mutex, because it reads and writes.
func (c *delayedConn) advanceAndUnlock(now, maxAge time.Duration) {
	buffer := c.link.loop.buffer[:]
	now = c.receive(now, maxAge, buffer)
	c.flush(now, buffer)
	if c.getWakeDelay(now) <= 0 {
		c.wakeCalls()
	}
	var receiver Task
	if c.getReceiverDelay(now) <= 0 {
		receiver, c.isReceiverWaiting = c.receiver, false
	}
	c.updateTimer(now)
	if c.link.mutex.Unlock(); receiver != nil {
		receiver.Run()
	}
}

// receive moves bytes from the socket into the down queue, as far as they fit. It returns the time afterwards.
func (c *delayedConn) receive(now, maxAge time.Duration, buffer []byte) time.Duration {
	for c.isReadable && c.down.getSendDelay(now, len(buffer)) <= 0 {
		size, receiveTime, err := readSocket(c.descriptor, buffer)
		if errors.Is(err, syscall.EAGAIN) {
			c.isReadable = false
			break
		}
		readTime := time.Now()
		now = readTime.Sub(processStart) - c.link.clock.getOrigin()
		var age time.Duration
		if !receiveTime.IsZero() {
			age = min(max(readTime.Sub(receiveTime), 0), maxAge)
		}
		if size == 0 && err == nil {
			err = io.EOF
		}
		c.hasEnded = err != nil
		c.isReadable = !c.hasEnded && (size == len(buffer) || c.isEnding)
		switch sendTime := now - age; {
		case c.hasEnded && c.isSilenced:
			c.closeSocket(true)
		case c.err != nil || c.isSilenced:
		case c.hasEnded:
			c.down.addEnd(sendTime, err)
		default:
			c.link.byteCounts[Down].Add(int64(size))
			c.down.add(sendTime, buffer[:size])
			c.updateAckMode(sendTime)
		}
	}
	return now
}

// updateAckMode lets a busy connection acknowledge only every other segment. On a virtual
// network, an ACK costs as much as the frame. The kernel ends that mode after each ackDelay of silence.
func (c *delayedConn) updateAckMode(receiveTime time.Duration) {
	const ackDelay = 40 * time.Millisecond
	isBusy := receiveTime-c.receiveTime < ackDelay
	if isBusy && !c.delaysAcks {
		delayAcks(c.descriptor)
	}
	c.receiveTime, c.delaysAcks = receiveTime, isBusy
}

// flush writes the segments that have arrived at the server's end to the socket.
func (c *delayedConn) flush(now time.Duration, buffer []byte) {
	for c.up.getReceiveDelay(now) <= 0 {
		size, end := c.up.peek(now, buffer)
		if end != nil {
			c.closeSocket(false)
			c.link.removeConnection(c)
			return
		}
		switch writtenSize, err := writeSocket(c.descriptor, buffer[:size]); {
		case errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR):
			return
		case err != nil:
			// A read of the socket reports the end of the connection.
			c.up.discard(size)
		default:
			c.up.discard(writtenSize)
		}
	}
}

func (c *delayedConn) closeSocket(isReset bool) {
	if c.descriptor < 0 {
		return
	}
	if isReset {
		_ = unix.SetsockoptLinger(c.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // The socket is valid.
	}
	c.link.loop.removeSocket(c.descriptor)
	_ = unix.Close(c.descriptor) // Nothing could be done about a failure.
	c.descriptor, c.isReadable = -1, false
	c.up.clear()
}

// Close lets the queued bytes, and then the end of the stream, reach the server.
func (c *delayedConn) Close() error {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	now := c.link.clock.Now()
	if c.err == nil && !c.isSilenced {
		c.up.addEnd(now, io.EOF)
	}
	c.fail(net.ErrClosed)
	c.isReceiverWaiting = false
	c.updateTimer(now)
	return nil
}

func (c *delayedConn) fail(err error) {
	c.err = err
	c.down.clear()
	c.wakeCalls()
}

func (c *delayedConn) interrupt(isSilent bool) bool {
	c.up.clear()
	if c.isSilenced && !c.link.isClosed {
		return false
	}
	c.down.clear()
	c.isSilenced = isSilent
	if !isSilent && c.err == nil {
		c.fail(syscall.ECONNRESET)
	}
	if !isSilent || c.hasEnded {
		c.closeSocket(true)
	}
	// From now on, a silenced connection discards what it receives and what it is given.
	c.wakeCalls()
	c.updateTimer(c.link.clock.Now())
	return !isSilent
}

func (c *delayedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *delayedConn) SetReadDeadline(deadline time.Time) error {
	return c.setDeadline(&c.readDeadline, deadline)
}

func (c *delayedConn) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadline(&c.writeDeadline, deadline)
}

func (c *delayedConn) setDeadline(field *time.Time, deadline time.Time) error {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	*field = deadline
	c.wakeCalls()
	return nil
}

func (c *delayedConn) LocalAddr() net.Addr  { return c.localAddress }
func (c *delayedConn) RemoteAddr() net.Addr { return c.remoteAddress }
