package admission

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/handshakehint"
)

// handshakeFixture has a queue whose only slot is taken.
type handshakeFixture struct {
	queue    *HandshakeQueue
	admitted chan string
}

func newHandshakeFixture(t *testing.T) *handshakeFixture {
	f := &handshakeFixture{(&Controller{metrics: newMetrics()}).NewHandshakeQueue(1), make(chan string, 100)}
	require.NoError(t, f.queue.Acquire(t.Context(), Handshake{Host: "first"}))
	return f
}

func (f *handshakeFixture) addWaiter(ctx context.Context, name string, handshake Handshake) {
	go func() {
		if f.queue.Acquire(ctx, handshake) == nil {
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
		f.addWaiter(abandoned, "c1", Handshake{Host: "c"})
		for _, name := range []string{"a1", "a2", "a3", "b1", "b2"} {
			f.addWaiter(t.Context(), name, Handshake{Host: name[:1]})
		}
		cancel()
		synctest.Wait()
		require.Equal(t, []string{"a1", "b1", "a2", "b2", "a3"}, f.releaseSlots(t, 5))
		f.queue.Release()
		require.NoError(t, f.queue.Acquire(t.Context(), Handshake{Host: "last"}))
		require.Empty(t, f.queue.byHost)
	})
}

func newHintedHandshake(number byte, storeHash uint64) Handshake {
	return Handshake{Host: string(rune(number)), Hint: [handshakehint.Size]byte{number}, StoreHash: storeHash}
}

func TestPromotedStoreTakesOnlyTheTurnsOfOtherHints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHandshakeFixture(t)
		abandoned, cancel := context.WithCancel(t.Context())
		f.addWaiter(t.Context(), "quiet1", newHintedHandshake(1, 7))
		f.addWaiter(t.Context(), "plain", Handshake{Host: "plain"})
		f.addWaiter(t.Context(), "quiet2", newHintedHandshake(2, 8))
		f.addWaiter(abandoned, "abandoned", newHintedHandshake(3, 9))
		f.addWaiter(t.Context(), "early", newHintedHandshake(4, 9))
		f.queue.PromoteStore(9)
		f.addWaiter(t.Context(), "copy", newHintedHandshake(4, 9))
		f.addWaiter(t.Context(), "late", newHintedHandshake(5, 9))
		cancel()
		synctest.Wait()
		require.Equal(t, []string{"early", "plain", "late", "quiet1", "quiet2", "copy"}, f.releaseSlots(t, 6))
		require.False(t, f.queue.hasHints.Load())
		require.Zero(t, len(f.queue.stores)+len(f.queue.usedHints)+len(f.queue.byHost)+f.queue.promoted.Len())
	})
}
