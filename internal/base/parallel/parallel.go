// Package parallel spreads the elements of a sequence over cores and keeps their order.
package parallel

import (
	"context"
	"iter"
)

type result[R any] struct {
	value R
	err   error
}

// Map yields transform of each input, in order. It works at most lookahead inputs
// ahead of the consumer, each on its own goroutine. The first error, from inputs,
// transform or ctx, is the last item.
//
// inputs runs on another goroutine. Map does not wait for it, because it may be
// blocked in a read; it ends at its next item.
func Map[T, R any](ctx context.Context, inputs iter.Seq2[T, error], lookahead int, transform func(T) (R, error)) iter.Seq2[R, error] {
	return func(yield func(R, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan chan result[R], lookahead)
		go startTransforms(ctx, inputs, transform, results)
		for {
			var next result[R]
			select {
			case pending, isOpen := <-results:
				if isOpen {
					next = <-pending
				} else if next.err = ctx.Err(); next.err == nil {
					return
				}
			case <-ctx.Done():
				next.err = ctx.Err()
			}
			if !yield(next.value, next.err) || next.err != nil {
				return
			}
		}
	}
}

func startTransforms[T, R any](ctx context.Context, inputs iter.Seq2[T, error], transform func(T) (R, error), results chan<- chan result[R]) {
	defer close(results)
	for input, err := range inputs {
		pending := make(chan result[R], 1)
		select {
		case results <- pending:
		case <-ctx.Done():
			return
		}
		if err != nil {
			pending <- result[R]{err: err}
			return
		}
		go func() {
			value, err := transform(input)
			pending <- result[R]{value, err}
		}()
	}
}
