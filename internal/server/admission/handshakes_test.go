package admission

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// handshakeFixture has a queue whose only slot is taken.
type handshakeFixture struct {
	queue    *HandshakeQueue
	admitted chan string
}

func newHandshakeFixture(t *testing.T) *handshakeFixture {
	f := &handshakeFixture{(&Controller{metrics: newMetrics()}).NewHandshakeQueue(1), make(chan string, 100)}
	require.NoError(t, f.queue.Acquire(t.Context(), "first"))
	return f
}

func (f *handshakeFixture) addWaiter(ctx context.Context, name, host string) {
	go func() {
		if f.queue.Acquire(ctx, host) == nil {
			f.admitted <- name
		}
	}()
	synctest.Wait()
}

// releaseSlots returns the names of the waiters that count releases admit.
func (f *handshakeFixture) releaseSlots(t *testing.T, count int) (names []string) {
	for range count {
		require.Empty(t, f.admitted)
		f.queue.Release()
		names = append(names, <-f.admitted)
		synctest.Wait()
	}
	return names
}

func TestHostsTakeTurnsForHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHandshakeFixture(t)
		abandoned, cancel := context.WithCancel(t.Context())
		f.addWaiter(abandoned, "c1", "c")
		for _, name := range []string{"a1", "a2", "a3", "b1", "b2"} {
			f.addWaiter(t.Context(), name, name[:1])
		}
		cancel()
		synctest.Wait()
		require.Equal(t, []string{"a1", "b1", "a2", "b2", "a3"}, f.releaseSlots(t, 5))
		f.queue.Release()
		require.NoError(t, f.queue.Acquire(t.Context(), "last"))
		require.Empty(t, f.queue.byHost)
	})
}
