package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/server/objectstore"
)

var errInjected = errors.New("injected failure")

// objectMap is the content of a simulated bucket. Its values are immutable.
type objectMap struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// observeChange gets a copy after each change.
	observeChange func(*objectMap)
}

// requestFate is what happens to a request.
type requestFate int

const (
	fateSuccess requestFate = iota
	fateLostRequest
	fateLostResponse
	// fateLateEffect fails the request, and executes it afterwards.
	fateLateEffect
)

// fakeBucket is one client of an objectMap. Without chooseFate, its requests take no time.
type fakeBucket struct {
	*objectMap
	chooseFate func(description string) (_ requestFate, delay, lateDelay time.Duration)
	// lateRequests counts the goroutines of fateLateEffect.
	lateRequests *sync.WaitGroup
}

func (b fakeBucket) runRequest(ctx context.Context, operation, key string, execute func() (isChanged bool, _ error)) error {
	apply := func() error {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		isChanged, err := execute()
		if isChanged && b.observeChange != nil {
			b.observeChange(&objectMap{objects: maps.Clone(b.objects)})
		}
		return err
	}
	err := ctx.Err()
	if b.chooseFate == nil {
		err = apply()
	} else if err == nil {
		fate, delay, lateDelay := b.chooseFate(operation + " " + key)
		time.Sleep(delay)
		switch err = errInjected; fate {
		case fateSuccess:
			err = apply()
			time.Sleep(delay)
		case fateLostResponse:
			_ = apply()
		case fateLateEffect:
			b.lateRequests.Go(func() {
				time.Sleep(lateDelay)
				_ = apply()
			})
		case fateLostRequest:
		}
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", operation, key, err)
	}
	return nil
}

func computeVersion(data []byte) string { return fmt.Sprint(xxh3.Hash(data)) }

func (b fakeBucket) Locate(key string) string { return "fake:" + key }

func (b fakeBucket) Get(ctx context.Context, key string) ([]byte, string, error) {
	data := new([]byte)
	if err := b.runRequest(ctx, "read", key, func() (bool, error) {
		if *data = b.objects[key]; *data == nil {
			return false, objectstore.ErrNotFound
		}
		return false, nil
	}); err != nil {
		return nil, "", err
	}
	return *data, computeVersion(*data), nil
}

func (b fakeBucket) GetRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	data, _, err := b.Get(ctx, key)
	return bytes.Clone(data[min(offset, uint64(len(data))):min(offset+size, uint64(len(data)))]), err
}

func (b fakeBucket) Put(ctx context.Context, key string, data []byte) error {
	data = bytes.Clone(data)
	return b.runRequest(ctx, "write", key, func() (bool, error) {
		if previous := b.objects[key]; previous != nil && !bytes.Equal(previous, data) {
			panic("two packs have the key " + key)
		}
		b.objects[key] = data
		return false, nil
	})
}

func (b fakeBucket) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	return computeVersion(data), b.runRequest(ctx, "replace", key, func() (bool, error) {
		if current := b.objects[key]; current == nil && version != "" || current != nil && version != computeVersion(current) {
			return false, objectstore.ErrConflict
		}
		b.objects[key] = data
		return true, nil
	})
}

func (b fakeBucket) List(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		keys := new([]string)
		if err := b.runRequest(ctx, "list", prefix, func() (bool, error) {
			*keys = slices.Sorted(maps.Keys(b.objects))
			return false, nil
		}); err != nil {
			yield("", err)
			return
		}
		for _, key := range *keys {
			if strings.HasPrefix(key, prefix) && key > afterKey && !yield(key, nil) {
				return
			}
		}
	}
}

// Delete takes two steps, so that a failure can leave a part.
func (b fakeBucket) Delete(ctx context.Context, keys []string) error {
	for chunk := range slices.Chunk(keys, len(keys)/2+1) {
		if err := b.runRequest(ctx, "delete", chunk[0], func() (bool, error) {
			for _, key := range chunk {
				delete(b.objects, key)
			}
			return true, nil
		}); err != nil {
			return err
		}
	}
	return nil
}
