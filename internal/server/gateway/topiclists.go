package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

// topicReader answers the TopicsRequests of one connection, or checks its selection. Its reads pass admission like those of a catch-up.
type topicReader struct {
	catchUp
	ctx    context.Context
	isBusy atomic.Bool
}

// openTopicReader takes the arguments of newLaneBypass.
func (c *connection) openTopicReader(startSeq, backlogEndSeq uint64) {
	c.feed.mutex.Lock()
	bypass := newLaneBypass(c.feed, startSeq, c.feed.state.Head().Seq, backlogEndSeq)
	c.feed.mutex.Unlock()
	ctx, cancel := c.newLaneContext()
	c.topicReader = &topicReader{catchUp: catchUp{connection: c, cancel: cancel, bypass: bypass}, ctx: ctx}
}

// requestTopics does not block, because the reader must answer pings meanwhile.
func (c *connection) requestTopics(request *wire.TopicsRequest) error {
	if c.subscription != nil {
		return fmt.Errorf("a connection with a subscription has sent topics_request: %w", eventlog.ErrInvalid)
	}
	if c.topicReader == nil {
		c.openTopicReader(request.GetAfterSeq(), c.backlogEndSeq)
	}
	reader := c.topicReader
	if reader.isBusy.Swap(true) {
		return fmt.Errorf("received a second topics_request before the answer to the first: %w", eventlog.ErrInvalid)
	}
	if request.GetIsContinuous() {
		c.feed.mutex.Lock()
		c.feed.state.AnnounceTopics(c.id, request.GetClientId())
		c.feed.mutex.Unlock()
	}
	go func() {
		answer := delivery.NewTopicAnswer(request)
		if err := reader.fillAnswer(answer); err == nil {
			reader.isBusy.Store(false)
			c.sendMessage(answer.GetMessage())
		} else if reader.ctx.Err() == nil {
			c.fail(err)
		}
	}()
	return nil
}

// fillAnswer reads at least one block, and else up to the feed's head.
func (r *topicReader) fillAnswer(answer *delivery.TopicAnswer) (err error) {
	f := r.connection.feed
	for isDone := false; !isDone && err == nil; {
		f.mutex.Lock()
		action, block := f.state.Read(eventlog.Cursor{Seq: answer.GetEndSeq()})
		headSeq := f.state.Head().Seq
		f.mutex.Unlock()
		if action == delivery.ActionSendBlock {
			err = answer.AddBlock(block)
		} else {
			err = r.addStoredBlock(answer)
		}
		isDone = answer.IsFull() || answer.GetEndSeq() >= headSeq
	}
	return err
}

// addStoredBlock charges only for its work. Each device of a storm may ask about its whole backlog.
func (r *topicReader) addStoredBlock(answer *delivery.TopicAnswer) error {
	log, logID, afterSeq := r.connection.gateway.log, r.connection.feed.getLogID(), answer.GetEndSeq()
	// A cached block without topics costs less than its admission would.
	if block, isCached := log.FindCached(logID, afterSeq); isCached && block.GetTopicSize() == 0 {
		return answer.AddBlock(block)
	}
	var answerErr error
	readErr := r.retryRead(r.ctx, afterSeq, func(ctx context.Context, isUrgent bool) (int, error) {
		addBlock := func() (int, error) {
			block, authors, cost, err := log.ReadAuthors(ctx, logID, afterSeq)
			if err == nil {
				answerErr = answer.AddAuthors(block, authors)
			}
			return cost, err
		}
		if isUrgent {
			return addBlock()
		}
		return 0, log.RunInLane(ctx, logID.StoreID, addBlock)
	})
	return cmp.Or(readErr, answerErr)
}
