package nodeenv

import (
	"context"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
)

// Loop is a component's only access to the engine.
type Loop interface {
	// Enqueue has a later iteration run input, unless the node stops. The callers bound the number of waiting inputs.
	Enqueue(input func(now time.Time, core *engine.Engine))
	// ReportDamage has a replica rebuilt from its peers if err shows that it is damaged.
	ReportDamage(group uint64, err error)
	// Environment returns that of the loop's node.
	Environment() *Environment
}

// RunOnLoop returns the result of query.
func RunOnLoop[T any](ctx context.Context, loop Loop, query func(now time.Time, core *engine.Engine) T) (T, error) {
	results := make(chan T, 1)
	loop.Enqueue(func(now time.Time, core *engine.Engine) { results <- query(now, core) })
	return ReceiveResult(ctx, loop.Environment(), results)
}
