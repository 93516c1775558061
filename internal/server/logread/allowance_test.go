package logread

import (
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRequestsOfManyStoresShareTheAllowanceOfTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readSize = 1 << 20
		allowances := newRequestAllowances()
		readCount := int(allowances.node.rate * urgentBurstDuration.Seconds() / readSize)
		servedCount := 0
		for index := range 2 * readCount {
			if settle := allowances.tryReserve(strconv.Itoa(index)); settle != nil {
				settle(readSize)
				servedCount++
			}
		}
		require.InDelta(t, readCount, servedCount, 1)
	})
}
