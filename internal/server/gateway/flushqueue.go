package gateway

import (
	"sync"

	"github.com/wistera/lineal/internal/base/growstack"
)

// backlogPerWorker is the number of waiting feeds that justifies waking another thread.
const backlogPerWorker = 32

// flushQueue runs the flushes that are due on a bounded number of goroutines, which exist
// only while it has work. One iteration of the node makes hundreds of small feeds due, and a
// goroutine for each would cost an eighth of their flushes, mostly to grow its stack.
type flushQueue struct {
	maxWorkerCount int

	mutex       sync.Mutex
	feeds       []*feed
	workerCount int
}

func (q *flushQueue) addFeed(due *feed) {
	if due.isCostly.Load() {
		go func() {
			growstack.Grow()
			due.flush()
		}()
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.feeds = append(q.feeds, due)
	if len(q.feeds) > backlogPerWorker*q.workerCount && q.workerCount < q.maxWorkerCount {
		q.workerCount++
		go q.runWorker()
	}
}

func (q *flushQueue) runWorker() {
	growstack.Grow()
	for due := q.takeFeed(); due != nil; due = q.takeFeed() {
		due.flush()
	}
}

// takeFeed returns the oldest feed, or nil if the worker must end.
func (q *flushQueue) takeFeed() (due *feed) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.feeds) == 0 {
		q.workerCount--
		return nil
	}
	due, q.feeds[0] = q.feeds[0], nil
	q.feeds = q.feeds[1:]
	return due
}
