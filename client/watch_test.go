package client_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

// openKeyStore returns an offline store, and a function that stores a key.
func openKeyStore(t *testing.T) (store *client.Store, setKey func(key string)) {
	store, err := client.Open(client.Options{
		StoreID: "store", Storage: client.InMemory(), StartOffline: true,
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			transaction.Set(event.Type, event.Data)
			return nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store, func(key string) {
		_, err := store.Commit(client.Event{Type: key, Data: []byte("1")})
		require.NoError(t, err)
	}
}

func TestWatchRunsAgainOnlyForWhatItHasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, setKey := openKeyStore(t)
		runs := make(chan string, 10)
		go client.Watch(t.Context(), store, func(view client.View) bool {
			var keys []string
			for key := range view.Scan("job/") {
				if keys = append(keys, key); len(keys) == 2 {
					break
				}
			}
			value, _ := view.Get("title")
			runs <- strings.Join(keys, ",") + string(value) + strings.Repeat("+", view.Count("note/"))
			return true
		})(func(bool) bool { return true })
		require.Empty(t, <-runs)
		for _, step := range [][2]string{
			{"other", ""}, {"job/2", "job/2"}, {"job/3", "job/2,job/3"}, {"job/4", ""}, {"job/2", ""},
			{"job/1", "job/1,job/2"}, {"title", "job/1,job/21"}, {"note/1", "job/1,job/21+"}, {"note/1", ""},
		} {
			setKey(step[0])
			if synctest.Wait(); step[1] != "" {
				require.Equal(t, step[1], <-runs)
			}
			require.Empty(t, runs, step[0])
		}
	})
}

func TestSlowWatchPausesForTwiceItsTime(t *testing.T) {
	const queryDuration = 50 * time.Millisecond
	store, setKey := openKeyStore(t)
	var startTimes []time.Time
	for keyCount := range client.Watch(t.Context(), store, func(view client.View) int {
		startTimes = append(startTimes, time.Now())
		time.Sleep(queryDuration)
		return view.Count("")
	}) {
		if keyCount == 1 {
			break
		}
		setKey("job")
	}
	require.GreaterOrEqual(t, startTimes[1].Sub(startTimes[0]), 3*queryDuration)
}

func TestWatchYieldsAChangeThatTheCallerHasAnticipated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, setKey := openKeyStore(t)
		type result struct {
			counts map[string][]int
			self   *result
		}
		yieldCount := 0
		go client.Watch(t.Context(), store, func(view client.View) *result {
			view.Get("other")
			next := &result{counts: map[string][]int{"jobs": {view.Count("job/")}, "notes": nil}}
			next.self = next
			return next
		})(func(next *result) bool {
			next.counts["jobs"][0]++
			yieldCount++
			return true
		})
		for index, key := range []string{"job/1", "job/2", "other"} {
			synctest.Wait()
			require.Equal(t, index+1, yieldCount)
			setKey(key)
		}
		synctest.Wait()
		require.Equal(t, 3, yieldCount, "an equal result is no change")
	})
}

func TestSuspensionDuringAQueryDelaysItsWatchOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, setKey := openKeyStore(t)
		counts := make(chan int)
		// Virtual time stands still while another goroutine waits for the mutex that a query holds.
		time.Sleep(time.Hour)
		go client.Watch(t.Context(), store, func(view client.View) int {
			if view.Count("") == 0 {
				time.Sleep(3 * time.Second)
			}
			return view.Count("")
		})(func(count int) bool { counts <- count; return true })
		<-counts
		start := time.Now()
		setKey("job/1")
		require.Equal(t, 1, <-counts)
		require.LessOrEqual(t, time.Since(start), time.Second)
	})
}

func TestWatchDoesNotReadAnObjectThatItsResultsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, setKey := openKeyStore(t)
		shared, yieldCount := new(int), 0
		go client.Watch(t.Context(), store, func(view client.View) []*int {
			view.Get("title")
			return []*int{shared}
		})(func([]*int) bool { yieldCount++; return true })
		synctest.Wait()
		*shared = 1
		setKey("title")
		synctest.Wait()
		require.Equal(t, 1, yieldCount)
	})
}
