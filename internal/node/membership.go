package node

import (
	"context"
	"errors"
)

func (h peerHandler) OnJoin(context.Context, []byte) ([]byte, error) {
	return nil, errors.New("this cluster has a fixed set of nodes")
}
