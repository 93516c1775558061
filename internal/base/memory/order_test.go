package memory

import (
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOwnersWithEqualSharesAreServedInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, ownerCount = 1000, 8
		use := NewAccount(size).AddUse("reads", 1)
		holder := use.NewReservation("holder")
		holder.Resize(size)
		served := make(chan int, ownerCount)
		for index := range ownerCount {
			go func() {
				reservation := use.NewReservation(strconv.Itoa(index))
				assert.NoError(t, reservation.WaitForSize(t.Context(), size))
				served <- index
				reservation.Release()
			}()
			synctest.Wait()
		}
		holder.Release()
		for index := range ownerCount {
			require.Equal(t, index, <-served)
		}
	})
}
