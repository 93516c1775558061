package pebblekv

import (
	"context"
	"time"

	"github.com/wistera/lineal/internal/storage/kv"
)

// Erase implements kv.Eraser.
func (p *Pebble) Erase(ctx context.Context, ranges []kv.Range) error {
	if err := p.replaceLog(); err != nil {
		return err
	}
	var firstErr error
	for _, keys := range ranges {
		// An abandoned compaction may fit once the later ranges have freed their space.
		err := p.compactor.compactRange(ctx, keys.Start, keys.End)
		if firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}

// replaceLog flushes all writes, and deletes every file of the write-ahead log that may hold one of them.
func (p *Pebble) replaceLog() error {
	if err := p.stored.lifetime.enter(); err != nil {
		return err
	}
	defer p.stored.lifetime.leave()
	p.releaseMutex.Lock()
	defer p.releaseMutex.Unlock()
	position, err := p.log.StartCleanSegment()
	if err != nil {
		return err
	}
	return p.releaseLogUntil(time.Now(), position)
}
