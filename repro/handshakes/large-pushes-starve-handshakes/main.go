//go:build ignore

// Command main opens TLS connections at a fixed rate to a node with two processors, beside writers of large pushes.
package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	writerCount, pushEventCount = 100, 1000
	// A quarter of two cores suffices for 900 handshakes a second, at the node's estimate of 550 µs each.
	handshakeRate, handshakeCount = 500, 7500
)

func main() {
	failureCount, summary, err := runScenario(os.Args[1], os.Args[2], slices.Contains(os.Args[3:], "--control"))
	switch {
	case err != nil:
		fmt.Println("SETUP FAILED:", err)
		os.Exit(2)
	case failureCount > handshakeCount/100:
		fmt.Println("BROKEN: expected at most 1% failed handshakes; actual:", summary)
		os.Exit(1)
	}
	fmt.Println("HELD: expected at most 1% failed handshakes; actual:", summary)
}

func runScenario(binaryPath, directory string, isControl bool) (failureCount int, summary string, _ error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, "", err
	}
	address, certificatePath := listener.Addr().String(), filepath.Join(directory, "certificate.pem")
	certificate, err := os.ReadFile(certificatePath)
	if err = errors.Join(err, listener.Close()); err != nil {
		return 0, "", err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(certificate)
	node := exec.Command(binaryPath, "serve", "--data-dir", filepath.Join(directory, "data"), "--listen", address,
		"--tls-cert", certificatePath, "--tls-key", filepath.Join(directory, "key.pem"))
	node.Env = []string{"GOMAXPROCS=2"}
	if err := node.Start(); err != nil {
		return 0, "", err
	}
	defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()

	// Each writer connects before the load starts, and keeps its connection.
	clients := make([]*http.Client, writerCount)
	for index := range clients {
		clients[index] = &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
		for !sendRequest(ctx, clients[index], http.MethodGet, "https://"+address+"/readyz", "") {
			if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
				return 0, "", errors.New("the node has not become ready")
			}
		}
	}
	var pushCount atomic.Int64
	for index, client := range clients {
		go func() {
			for url := fmt.Sprintf("https://%s/v1/stores/store-%d/events", address, index); !isControl && ctx.Err() == nil; {
				if sendRequest(ctx, client, http.MethodPost, url, buildPush(index)) {
					pushCount.Add(1)
				}
			}
		}()
	}
	time.Sleep(2 * time.Second)
	durations := measureHandshakes(address, config)
	if len(durations) == 0 || !isControl && pushCount.Load() == 0 {
		return 0, "", fmt.Errorf("%d handshakes and %d pushes have succeeded", len(durations), pushCount.Load())
	}
	failureCount = handshakeCount - len(durations)
	median := durations[len(durations)/2].Round(time.Millisecond)
	return failureCount, fmt.Sprintf("%d of %d failed, and the others took a median of %v, beside %d pushes", failureCount, handshakeCount, median, pushCount.Load()), nil
}

func buildPush(writerIndex int) string {
	prefix, events := rand.Text(), make([]string, pushEventCount)
	for index := range events {
		events[index] = fmt.Sprintf(`{"id":"%s.%d","type":"note","data":"%s","conflict_keys":[]}`, prefix, index, strings.Repeat(rand.Text(), 8))
	}
	return fmt.Sprintf(`{"client_id":"writer-%d","base_seq":0,"events":[%s]}`, writerIndex, strings.Join(events, ","))
}

// sendRequest reports whether the response has the status 200.
func sendRequest(ctx context.Context, client *http.Client, method, url, body string) bool {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return false
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

// measureHandshakes returns the sorted durations of those that succeed.
func measureHandshakes(address string, config *tls.Config) (durations []time.Duration) {
	var mutex sync.Mutex
	var dials sync.WaitGroup
	startTime := time.Now()
	for index := range handshakeCount {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / handshakeRate)))
		dials.Go(func() {
			dialTime := time.Now()
			if conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", address, config); err == nil {
				defer conn.Close()
				mutex.Lock()
				defer mutex.Unlock()
				durations = append(durations, time.Since(dialTime))
			}
		})
	}
	dials.Wait()
	slices.Sort(durations)
	return durations
}
