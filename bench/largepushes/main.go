// Command largepushes measures small HTTP pushes beside writers of large events, on a running cluster without tokens.
package main

import (
	"bytes"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const probeInterval, probeStoreCount, warmUp = 10 * time.Millisecond, 50, time.Second

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

// pushEvent reports false if the node is overloaded.
func pushEvent(url, storeID string, eventID int, data []byte) (isCommitted bool) {
	body := fmt.Appendf(nil, `{"client_id":"writer","base_seq":0,"events":[{"id":"%d","type":"note","conflict_keys":[],"data":"%s"}]}`, eventID, data)
	response, err := httpClient.Post(url+"/v1/stores/"+storeID+"/events", "application/json", bytes.NewReader(body))
	if err != nil {
		log.Fatal(err)
	}
	answer, err := io.ReadAll(response.Body)
	response.Body.Close()
	if err != nil || response.StatusCode != http.StatusOK && response.StatusCode != http.StatusServiceUnavailable {
		log.Fatalf("push to store %q: status %d, %s: %v", storeID, response.StatusCode, answer, err)
	}
	return response.StatusCode == http.StatusOK
}

func main() {
	urlList := flag.String("urls", "http://127.0.0.1:7400", "the nodes, separated by commas")
	writerCount := flag.Int("writers", 100, "number of writers of large events, each with its own store")
	eventSize := flag.Int("size", 1_000_000, "size of a large event, in bytes")
	duration := flag.Duration("duration", 10*time.Second, "length of the measurement")
	flag.Parse()

	urls, prefix, randomBytes := strings.Split(*urlList, ","), fmt.Sprint("s", rand.Uint32()), make([]byte, *eventSize*3/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes) // It cannot fail.
	data, startTime := base64.StdEncoding.AppendEncode(nil, randomBytes), time.Now().Add(warmUp)
	endTime := startTime.Add(*duration)
	var pushes sync.WaitGroup
	var largeCount, refusedProbeCount atomic.Int64
	for index := range *writerCount {
		pushes.Go(func() {
			for eventID := 0; time.Now().Before(endTime); eventID++ {
				if !pushEvent(urls[index%len(urls)], fmt.Sprint(prefix, "-large-", index), eventID, data) {
					time.Sleep(time.Second)
				} else if now := time.Now(); now.After(startTime) && now.Before(endTime) {
					largeCount.Add(1)
				}
			}
		})
	}
	delays := make([]time.Duration, *duration/probeInterval)
	for index := range delays {
		dueTime := startTime.Add(time.Duration(index) * probeInterval)
		time.Sleep(time.Until(dueTime))
		pushes.Go(func() {
			if !pushEvent(urls[index%len(urls)], fmt.Sprint(prefix, "-small-", index%probeStoreCount), index, nil) {
				refusedProbeCount.Add(1)
			}
			delays[index] = time.Since(dueTime).Round(100 * time.Microsecond)
		})
	}
	pushes.Wait()
	slices.Sort(delays)
	fmt.Printf("small: p50=%v p99=%v refused=%d; large: %.0f events/s\n",
		delays[len(delays)/2], delays[len(delays)*99/100], refusedProbeCount.Load(), float64(largeCount.Load())/duration.Seconds())
}
