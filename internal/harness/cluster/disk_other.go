//go:build !linux

package cluster

import (
	"errors"
	"time"
)

func startIntercepted(*process, func() time.Duration) error {
	return errors.New("slow_disk requires Linux")
}
