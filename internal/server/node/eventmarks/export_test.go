package eventmarks

import (
	"context"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

// NewWithListHook returns a Service that calls onList instead of reading the current marks, and then finds none.
func NewWithListHook(env *nodeenv.Environment, leaders *requests.Client, onList func(context.Context) error) *Service {
	return &Service{
		env: env, calls: rpc.NewCalls(env, memory.NewAccount(0)), leaders: leaders,
		listCurrentMarks: func(ctx context.Context, _ uint64, _ markCall) ([]uint64, error) { return nil, onList(ctx) },
	}
}
