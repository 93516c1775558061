package nodeenv

import "golang.org/x/sync/errgroup"

const maxConcurrentQueryCount = 64

// MapConcurrently returns the result of query for each of inputs.
func MapConcurrently[I, R any](inputs []I, query func(I) R) []R {
	results := make([]R, len(inputs))
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueryCount)
	for index, queried := range inputs {
		queries.Go(func() error {
			results[index] = query(queried)
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
	return results
}

// Signal sets a flag that is represented by a channel with capacity 1.
func Signal(flag chan<- struct{}) {
	select {
	case flag <- struct{}{}:
	default:
	}
}
