package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/wistera/lineal/client"
)

const storeID = "crew"

func getLastNumber(view client.View) int {
	value, _ := view.Get("last")
	number, _ := strconv.Atoi(string(value))
	return number
}

func main() {
	startScenario(4 * time.Minute)
	nodes := startCluster(3)
	deviceCount, eventCount, payloadSize := 60, 3, 300_000
	encodeData := func(number int) []byte { return fmt.Appendf(nil, "[%8d,%s]", number, newPayload(payloadSize)) }
	options := client.Options{StoreID: storeID, StartOffline: true,
		Reduce: func(transaction client.Transaction, _ *client.Event) error {
			transaction.Set("last", []byte(strconv.Itoa(getLastNumber(transaction)+1)))
			return nil
		},
		Rebase: func(view client.View, event *client.Event) client.Decision {
			if isControl {
				return client.Keep()
			}
			return client.Replace(client.Event{Type: "order", Data: encodeData(getLastNumber(view) + 1)})
		},
	}
	var devices []*client.Store
	for index := range deviceCount {
		options.ClientID = fmt.Sprint("device-", index)
		device := openDevice(nodes, &link{roundTrip: 40 * time.Millisecond}, options)
		for number := range eventCount {
			_, err := device.Commit(client.Event{Type: "order", Data: encodeData(number + 1)})
			requireNoError(err, "commit")
		}
		devices = append(devices, device)
	}
	start := time.Now()
	for _, device := range devices {
		device.GoOnline()
	}
	waitUntil(45*time.Second, func() bool { return countPendingEvents(devices) == 0 })
	pendingCount := countPendingEvents(devices)
	reportResult(pendingCount > 0, "expected no pending event after 45 s; %d of %d were pending after %v", pendingCount, deviceCount*eventCount, time.Since(start))
}
