package memory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fillShare reserves single bytes until owner is refused.
func fillShare(use *Use, owner string) (held []*Reservation) {
	for {
		next := use.NewReservation(owner)
		if next.GrowTo(1) != nil {
			return held
		}
		held = append(held, &next)
	}
}

func getFreeSize(account *Account) int {
	freeSize, _ := account.GetStats()
	return freeSize
}

func TestBusyOwnersConvergeToEqualShares(t *testing.T) {
	account := NewAccount(10_000)
	account.AddFixedUse("fixed", 1000)
	use := account.AddUse("use", 1)
	held := [][]*Reservation{fillShare(use, "0"), nil, nil, nil}
	require.Len(t, held[0], 3000)
	require.False(t, use.HasRoom("0"))
	for range 3000 {
		for index := range held {
			if len(held[index]) > 0 {
				held[index][0].Release()
				held[index] = held[index][1:]
			}
			held[index] = append(held[index], fillShare(use, fmt.Sprint(index))...)
		}
	}
	for _, reservations := range held {
		assert.InDelta(t, 1000, len(reservations), 2)
	}
	assert.Greater(t, len(fillShare(use, "new")), 300)
	assert.Greater(t, len(fillShare(account.AddUse("other", 1), "0")), 1500)
}

func TestOwnerOfSeveralUsesLeavesRoomInEach(t *testing.T) {
	account := NewAccount(10_000)
	uses := []*Use{account.AddUse("a", 4), account.AddUse("b", 1), account.AddUse("c", 1), account.AddUse("d", 0.5)}
	for _, use := range uses {
		fillShare(use, "busy")
	}
	for _, use := range uses {
		assert.True(t, use.HasRoom("new"), use.stats.Name)
	}
}

func TestFirstReservationMayExceedTheAccount(t *testing.T) {
	account := NewAccount(100)
	use := account.AddUse("use", 1)
	first, second := use.NewReservation("a"), use.NewReservation("b")
	require.NoError(t, first.GrowTo(500))
	require.ErrorIs(t, first.GrowTo(501), ErrExhausted)
	require.True(t, account.IsExhausted())
	require.EqualError(t, second.GrowTo(1), "reserve 1 bytes for use: share of the memory budget is exhausted")
	first.Release()
	require.NoError(t, second.GrowTo(500))
}

func TestSmallestOwnerIsServedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		use := NewAccount(1000).AddUse("use", 1)
		held := use.NewReservation("busy")
		held.Resize(500)
		grants := make(chan string, 3)
		for index, owner := range []string{"busy", "busy", "new"} {
			go func() {
				waiting := use.NewReservation(owner)
				assert.NoError(t, waiting.WaitForSize(t.Context(), []int{100, 1, 50}[index]))
				grants <- fmt.Sprint(owner, index)
			}()
			synctest.Wait()
		}
		require.Empty(t, grants)
		held.Resize(290)
		require.Equal(t, "new2", <-grants)
		synctest.Wait()
		require.Empty(t, grants, "a small waiter stays behind its owner's large one")
		late := use.NewReservation("busy")
		require.ErrorIs(t, late.GrowTo(1), ErrExhausted)
		require.True(t, late.IsContended())
		other := use.NewReservation("new")
		require.False(t, other.IsContended())
		held.Release()
		require.ElementsMatch(t, []string{"busy0", "busy1"}, []string{<-grants, <-grants})
	})
}

func TestBufferCountsOnceAndDisplacesTheCache(t *testing.T) {
	account, cacheSize := NewAccount(1000), 0
	account.SetCache(func(freeSize int) { cacheSize = freeSize })
	use, data := account.AddUse("use", 1), make([]byte, 100)
	first, second := use.RetainSlice("a", data), use.RetainSlice("a", data)
	first.Release()
	require.Equal(t, []int{900, 900}, []int{getFreeSize(account), cacheSize})
	second.Release()
	require.Equal(t, []int{1000, 1000}, []int{getFreeSize(account), cacheSize})
}

func TestRandomOperationsKeepTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 2000
		account := NewAccount(budget)
		uses := []*Use{account.AddUse("a", 1), account.AddUse("b", 0.25)}
		var workers sync.WaitGroup
		for seed := range uint64(64) {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 200 {
					held := uses[random.IntN(2)].NewReservation(fmt.Sprint(random.IntN(8)))
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(20)))
					var buffer *Buffer
					if size := 1 + random.IntN(100); (held.GrowTo(size) == nil || held.WaitForSize(ctx, size) == nil) && size%2 == 0 {
						buffer = held.ShareBuffer(size, make([]byte, size))
					}
					assert.Positive(t, getFreeSize(account))
					time.Sleep(time.Duration(random.IntN(10)))
					cancel()
					buffer.Release()
					held.Release()
				}
			})
		}
		workers.Wait()
		require.Equal(t, budget, getFreeSize(account))
		for _, use := range uses {
			require.Zero(t, len(use.shares)+len(use.waiting)+len(use.buffers)+use.stats.WaiterCount)
			require.Positive(t, use.stats.RefusalCount)
		}
	})
}

func TestGroupCannotMultiplyItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		use := NewAccount(10_000).AddUse("test", 1)
		var held []*Reservation
		for reservation := new(use.NewGroupReservation("0", "group")); reservation.GrowTo(100) == nil; {
			held = append(held, reservation)
			reservation = new(use.NewGroupReservation(fmt.Sprint(len(held)), "group"))
		}
		require.Len(t, held, 40, "4,000 bytes are twice the remaining room")

		isGranted := make(chan bool, 1)
		go func() {
			isGranted <- new(use.NewGroupReservation("late", "group")).WaitForSize(t.Context(), 300) == nil
		}()
		synctest.Wait()
		require.Empty(t, isGranted)
		require.True(t, held[0].IsContended())
		other := use.NewGroupReservation("other", "other group")
		require.NoError(t, other.WaitForSize(t.Context(), 1000), "the group's waiter blocks no other owner")
		for _, reservation := range held {
			reservation.Release()
		}
		require.True(t, <-isGranted)
	})
}
