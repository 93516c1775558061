package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// bound is the least time that one resource needs for a job.
type bound struct {
	resource string
	duration time.Duration
}

// findRoofline returns the largest bound: at best, the resources work at the same time.
func findRoofline(bounds []bound) bound {
	return slices.MaxFunc(bounds, func(a, b bound) int { return cmp.Compare(a.duration, b.duration) })
}

// hardware holds the limits of this machine, measured without Lineal.
type hardware struct {
	coreCount                   int
	diskBytesPerS, tcpBytesPerS float64
	syncDuration, roundTripTime time.Duration
}

func (h hardware) String() string {
	return fmt.Sprintf("%d cores. Disk: %.0f MB/s, %v for a synced write. Loopback TCP: %.0f MB/s, %v for a round trip.",
		h.coreCount, h.diskBytesPerS/1e6, h.syncDuration.Round(time.Microsecond), h.tcpBytesPerS/1e6, h.roundTripTime.Round(time.Microsecond))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func (h hardware) boundByDisk(size int) bound {
	return bound{"disk", h.syncDuration + scaleDuration(time.Second, float64(size)/h.diskBytesPerS)}
}

func (h hardware) boundBySocket(size, roundTripCount int) bound {
	return bound{"socket", time.Duration(roundTripCount)*h.roundTripTime + scaleDuration(time.Second, float64(size)/h.tcpBytesPerS)}
}

func (h hardware) boundByCores(cpuTime time.Duration) bound {
	return bound{"cores", cpuTime / time.Duration(h.coreCount)}
}

// boundByLatency is for one event of size bytes, whose syncs and round trips cannot overlap.
func (h hardware) boundByLatency(size, syncCount, roundTripCount int) bound {
	return bound{"latency", time.Duration(syncCount)*h.boundByDisk(size).duration + h.boundBySocket(roundTripCount*size, roundTripCount).duration}
}

// measureMedian returns the median duration of callCount calls.
func measureMedian(callCount int, call func(index int) error) (time.Duration, error) {
	durations := make([]time.Duration, callCount)
	for index := range durations {
		startTime := time.Now()
		if err := call(index); err != nil {
			return 0, err
		}
		durations[index] = time.Since(startTime)
	}
	return findMedian(durations), nil
}

func findMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}

func measureHardware(directory string) (h hardware, err error) {
	h.coreCount = runtime.GOMAXPROCS(0)
	data := make([]byte, 32<<20)
	_, _ = rand.Read(data) // It never fails.
	var diskDuration, tcpDuration time.Duration
	h.syncDuration, diskDuration, err = measureDisk(directory, data)
	if err == nil {
		h.roundTripTime, tcpDuration, err = measureLoopback(data)
	}
	h.diskBytesPerS, h.tcpBytesPerS = float64(len(data))/diskDuration.Seconds(), float64(len(data))/tcpDuration.Seconds()
	return h, err
}

// measureDisk times synced appends of one page and of data.
func measureDisk(directory string, data []byte) (pageDuration, dataDuration time.Duration, err error) {
	file, err := os.CreateTemp(directory, "disk")
	if err != nil {
		return 0, 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	appendAndSync := func(data []byte) error {
		_, err := file.Write(data)
		return errors.Join(err, file.Sync())
	}
	if pageDuration, err = measureMedian(51, func(int) error { return appendAndSync(data[:4<<10]) }); err == nil {
		dataDuration, err = measureMedian(7, func(int) error { return appendAndSync(data) })
	}
	return pageDuration, dataDuration, err
}

// measureLoopback times the request and the transfer of one byte and of data.
func measureLoopback(data []byte) (byteDuration, dataDuration time.Duration, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, 0, err
	}
	defer listener.Close()
	sizes := []int{1, len(data)}
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		for request := make([]byte, 1); err == nil; {
			if _, err = conn.Read(request); err == nil {
				_, err = conn.Write(data[:sizes[request[0]]])
			}
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, 0, err
	}
	defer conn.Close()
	fetch := func(sizeIndex byte) error {
		_, err := conn.Write([]byte{sizeIndex})
		if err == nil {
			_, err = io.CopyN(io.Discard, conn, int64(sizes[sizeIndex]))
		}
		return err
	}
	if byteDuration, err = measureMedian(1001, func(int) error { return fetch(0) }); err == nil {
		dataDuration, err = measureMedian(7, func(int) error { return fetch(1) })
	}
	return byteDuration, dataDuration, err
}

// costs holds the time that one core needs for each unavoidable pass over an input.
type costs struct {
	compressedSize                                               int
	compressionTime, decompressionTime, validationTime, jsonTime time.Duration
}

// measureCosts multiplies the costs of the records in sample by factor.
func measureCosts(sample []byte, factor float64) (c costs, err error) {
	records, err := eventlog.DecodeRecords(sample)
	measurePass := func(itemCount int, handleItem func(index int) error) time.Duration {
		duration, passError := measureMedian(3, func(int) (err error) {
			for index := 0; index < itemCount && err == nil; index++ {
				err = handleItem(index)
			}
			return err
		})
		err = cmp.Or(err, passError)
		return scaleDuration(duration, factor)
	}
	plain := slices.Collect(slices.Chunk(sample, eventlog.TargetBlockSize))
	compressed := make([][]byte, len(plain))
	c.compressionTime = measurePass(len(plain), func(index int) error {
		compressed[index] = eventlog.Compress(plain[index])
		return nil
	})
	c.decompressionTime = measurePass(len(plain), func(index int) error {
		_, err := eventlog.Decompress(compressed[index], len(plain[index]))
		return err
	})
	c.validationTime = measurePass(len(records), func(index int) error { return records[index].Validate() })
	c.jsonTime = measurePass(len(records), func(index int) error {
		_, err := parseEntity(records[index].Data)
		return err
	})
	c.compressedSize = int(float64(len(slices.Concat(compressed...))) * factor)
	return c, err
}
