package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
)

// Procedure runs a function on a chosen node.
type Procedure[A, R any] func(ctx context.Context, nodeID uint64, argument A) (R, error)

// Register makes run available to peers. It must be called before the transport serves.
func Register[A, R any](c *Calls, name string, run func(context.Context, A) (R, error)) Procedure[A, R] {
	c.procedures[name] = func(ctx context.Context, data []byte) ([]byte, error) {
		var argument A
		if err := json.Unmarshal(data, &argument); err != nil {
			return nil, fmt.Errorf("decode the argument of %s: %w", name, err)
		}
		result, err := run(ctx, argument)
		if err != nil {
			return nil, err
		}
		return json.Marshal(result)
	}
	return func(ctx context.Context, nodeID uint64, argument A) (R, error) {
		if nodeID == c.env.NodeID {
			return run(ctx, argument)
		}
		return callRemoteProcedure[R](ctx, c, nodeID, name, argument)
	}
}

func callRemoteProcedure[R any](ctx context.Context, c *Calls, nodeID uint64, name string, argument any) (result R, _ error) {
	data, err := json.Marshal(argument)
	if err != nil {
		return result, err
	}
	if data, err = c.CallRaw(ctx, nodeID, ProcedureTimeout, name, data); err != nil {
		return result, err
	}
	err = json.Unmarshal(data, &result)
	return result, err
}

// RegisterRaw is Register for a procedure that has its own encoding. CallRaw calls it.
func (c *Calls) RegisterRaw(name string, run func(ctx context.Context, argument []byte) ([]byte, error)) {
	c.procedures[name] = run
}

// CallRaw runs the procedure name on another node.
func (c *Calls) CallRaw(ctx context.Context, nodeID uint64, timeout time.Duration, name string, argument []byte) ([]byte, error) {
	call := &peerwire.Call{Body: &peerwire.Call_Procedure{Procedure: &peerwire.Procedure{Name: name, Argument: argument}}}
	reply, err := c.CallPeer(ctx, nodeID, timeout, call)
	return reply.GetResult(), err
}
