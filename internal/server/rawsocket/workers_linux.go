package rawsocket

import "sync"

const maxIdleWorkerCount = 2 * maxPolledCount

// workerPool reuses goroutines, whose stacks have grown. It has as many as there are running tasks.
type workerPool struct {
	mutex sync.Mutex
	// idle ends with the worker whose stack is most likely in the processor's cache.
	idle     []chan func()
	isClosed bool
}

func (p *workerPool) start(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		go p.runWorker(task)
		return
	}
	p.idle[len(p.idle)-1] <- task
	p.idle = p.idle[:len(p.idle)-1]
}

func (p *workerPool) runWorker(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		if task(); !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(tasks chan func()) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAdded = !p.isClosed && len(p.idle) < maxIdleWorkerCount; isAdded {
		p.idle = append(p.idle, tasks)
	}
	return isAdded
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
