package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// livePrefix precedes a store's subject in republished messages.
	livePrefix     = "live."
	requestTimeout = 250 * time.Millisecond
	retryDelay     = 50 * time.Millisecond
)

// device is one connection, which publishes its own events and receives its store's.
type device struct {
	workload.Device
	run    *run
	store  *store
	client jetstream.JetStream
	stream jetstream.Stream
	// retryMutex allows one retry at a time, so that an outage causes no retry storm.
	retryMutex sync.Mutex
	// position is the number of the store's events that the device has.
	position, byteCount atomic.Int64

	// mutex serialises deliveries and guards the fields below.
	mutex   sync.Mutex
	lastSeq uint64
	// liveSince is the time from which scheduled events count in latencyMs.
	liveSince           time.Duration
	latencyMs, catchUpS report.Distribution
}

// countingConn adds the bytes of both directions to byteCount.
type countingConn struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConn) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data)
	c.byteCount.Add(int64(size))
	return size, err
}

func (c countingConn) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	c.byteCount.Add(int64(size))
	return size, err
}

// Dial implements nats.CustomDialer.
func (d *device) Dial(network, address string) (net.Conn, error) {
	conn, err := net.Dial(network, address)
	if err != nil {
		return nil, err
	}
	return countingConn{conn, &d.byteCount}, nil
}

// connect returns a client that prefers server nodeIndex, modulo the server count.
func (r *run) connect(ctx context.Context, nodeIndex int, options ...nats.Option) (client jetstream.JetStream, err error) {
	var urls []string
	for offset := range r.nodes {
		urls = append(urls, r.nodes[(nodeIndex+offset)%len(r.nodes)].URL)
	}
	options = slices.Concat(options, []nats.Option{nats.DontRandomize(), nats.MaxReconnects(-1), nats.ReconnectWait(retryDelay)})
	err = retryUntilSuccess(ctx, requestTimeout, func(context.Context) error {
		conn, err := nats.Connect(strings.Join(urls, ","), options...)
		if err == nil {
			context.AfterFunc(r.connectionCtx, conn.Close)
			client, err = jetstream.New(conn)
		}
		return err
	})
	return client, err
}

// open connects the device and, unless it starts offline, subscribes it.
func (d *device) open(ctx context.Context) (err error) {
	d.position.Store(int64(d.StartSeq))
	if d.StartSeq > 0 {
		d.lastSeq = d.store.events[d.StartSeq-1].seq.Load()
	}
	if d.client, err = d.run.connect(ctx, d.store.Index+d.Index, nats.SetCustomDialer(d)); err != nil {
		return err
	}
	if d.stream, err = d.client.Stream(ctx, d.store.stream.CachedInfo().Config.Name); err != nil || d.StartsOffline {
		return err
	}
	return d.subscribe()
}

func (d *device) subscribe() error {
	if _, err := d.client.Conn().Subscribe(livePrefix+d.store.subject, d.receiveLiveMessage); err != nil {
		return err
	}
	return d.client.Conn().Flush()
}

// publishEvent returns when the event is acknowledged or ctx has ended. Calls overlap,
// so a writer's events may change their order, which Lineal would not allow.
func (d *device) publishEvent(ctx context.Context, eventIndex int) {
	publish := func(ctx context.Context) error {
		ack, err := d.client.PublishMsg(ctx, d.store.newMessage(eventIndex), jetstream.WithRetryAttempts(0))
		if err == nil {
			d.addViolation(checker.P1, d.store.events[eventIndex].checkSeq(ack.Sequence))
		}
		return err
	}
	attemptCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if publish(attemptCtx) != nil {
		d.retryMutex.Lock()
		defer d.retryMutex.Unlock()
		_ = retryUntilSuccess(ctx, requestTimeout, publish) // The run then fails to drain.
	}
}

func (d *device) receiveLiveMessage(message *nats.Msg) {
	seq, seqErr := strconv.ParseUint(message.Header.Get(jetstream.SequenceHeader), 10, 64)
	previousSeq, previousErr := strconv.ParseUint(message.Header.Get(jetstream.LastSequenceHeader), 10, 64)
	if seqErr != nil || previousErr != nil {
		d.addViolation(checker.P2, fmt.Errorf("header %v lacks a sequence number", message.Header))
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A repair may already have delivered the message.
	if d.repairGap(previousSeq); d.lastSeq >= previousSeq && seq > d.lastSeq {
		d.deliverEvent(message.Header, message.Data, seq)
	}
}

// repairGap fetches the events up to endSeq, unless the run ends. It requires the mutex.
func (d *device) repairGap(endSeq uint64) {
	for d.lastSeq < endSeq && d.run.connectionCtx.Err() == nil {
		_ = retryUntilSuccess(d.run.connectionCtx, requestTimeout, func(ctx context.Context) error { // The loop checks the context.
			message, err := d.stream.GetMsg(ctx, d.lastSeq+1, jetstream.WithGetMsgSubject(d.store.subject))
			if err == nil {
				d.run.repairCount.Add(1)
				d.deliverEvent(message.Header, message.Data, message.Sequence)
			}
			return err
		})
	}
}

// readBacklog ends the offline period: it reads to the head and then subscribes.
func (d *device) readBacklog(ctx context.Context) error {
	onlineTime := d.OfflinePeriods[0].End
	d.run.clock.SleepUntil(ctx, onlineTime)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.liveSince = link.Forever
	consumer, err := d.stream.OrderedConsumer(ctx, jetstream.OrderedConsumerConfig{
		FilterSubjects: []string{d.store.subject}, DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: d.lastSeq + 1,
	})
	if err != nil {
		return err
	}
	backlogSize := consumer.CachedInfo().NumPending
	messages, err := consumer.Messages()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, messages.Stop)()
	defer messages.Stop()
	for readCount, pendingCount := uint64(1), backlogSize; pendingCount > 0; readCount++ {
		message, err := messages.Next()
		if err != nil {
			return err
		}
		metadata, err := message.Metadata()
		if err != nil {
			return err
		}
		d.deliverEvent(message.Headers(), message.Data(), metadata.Sequence.Stream)
		if pendingCount = metadata.NumPending; readCount == backlogSize {
			d.catchUpS.Add((d.run.clock.Now() - onlineTime).Seconds())
		}
	}
	d.liveSince = d.run.clock.Now()
	return d.subscribe()
}

// deliverEvent requires the mutex.
func (d *device) deliverEvent(header nats.Header, payload []byte, seq uint64) {
	now := d.run.clock.Now()
	d.lastSeq = seq
	e, err := d.store.checkDelivery(header.Get(jetstream.MsgIDHeader), payload, seq, uint64(d.position.Add(1)), now)
	if err != nil {
		d.addViolation(checker.P2, err)
	} else if e.writer != d.Index && e.scheduledTime >= max(d.store.Workload.Warmup, d.liveSince) {
		d.latencyMs.Add(toMilliseconds(now - e.scheduledTime))
	}
}

// addViolation does nothing if err is nil.
func (d *device) addViolation(rule string, err error) {
	if err == nil {
		return
	}
	d.run.reportMutex.Lock()
	defer d.run.reportMutex.Unlock()
	d.run.report.AddViolation(checker.Violation{
		Rule: rule, StoreID: d.store.Name(), Actor: "device " + strconv.Itoa(d.Index), TimeS: d.run.clock.Now().Seconds(), Message: err.Error(),
	})
}

// retryUntilSuccess gives each attempt the timeout. It returns the last error if ctx ends.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		err := attempt(attemptCtx)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryDelay)
	}
}
