package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/auth"
)

const (
	storeID = "depot"
	// The devices sync one after another. Each then adds addedJobCount jobs, one at a time.
	deviceCount, addedJobCount = 3, 3
)

var phoneNetwork = workload.Network{RoundTripMs: workload.NewConstant(60), DownMbitRate: 20, UpMbitRate: 5}

type loggedEvent struct {
	job  int
	hash history.Digest
}

type syncBenchmark struct {
	store             *workload.Store
	directory, secret string
	urls              []string
	tlsConfig         *tls.Config
	log               []loggedEvent
}

func measureSyncs(store *workload.Store, executable, serverCores string) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	directory := requireValue(os.MkdirTemp("", "lineal-topics-"))
	defer func() { _ = os.RemoveAll(directory) }()
	credentials := requireValue(cluster.NewCredentials(directory, "127.0.0.1"))
	nodes, err := cluster.Start(cluster.Config{
		Executable: executable, Directory: directory, NodeCount: 3, ReplicaCount: 3, Cores: serverCores, Credentials: credentials,
	}, cancel)
	if err != nil {
		return err
	}
	defer nodes.Close()
	b := &syncBenchmark{store: store, directory: directory, secret: credentials.Secret, tlsConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	b.tlsConfig.RootCAs.AppendCertsFromPEM(requireValue(os.ReadFile(credentials.CertificateFile)))
	for _, node := range nodes.Nodes() {
		b.urls = append(b.urls, node.URL)
	}
	err = b.importLog(ctx)
	for index := 0; index < deviceCount && err == nil; index++ {
		err = b.measureDevice(ctx, index)
	}
	return err
}

func (b *syncBenchmark) mintToken(permissions auth.Permissions) (string, error) {
	return auth.Mint(auth.Config{Secret: []byte(b.secret)}, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(time.Hour)})
}

func (b *syncBenchmark) importLog(ctx context.Context) error {
	api := requireValue(apiclient.New(apiclient.Config{
		URLs: b.urls, HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: b.tlsConfig.Clone()}}, RetryTimeout: time.Minute,
		GetToken: func(context.Context) (string, error) { return b.mintToken(auth.AllPermissions()) },
	}))
	importer, err := api.NewImporter(ctx, storeID, 0)
	if err != nil {
		return err
	}
	for job, event := range generateEvents(b.store, b.store.PreloadCount) {
		if b.log = append(b.log, loggedEvent{job, history.HashEvent(event)}); importer.Add(event) != nil {
			break // Close returns the error.
		}
	}
	_, err = importer.Close()
	return err
}

// reduce keeps the latest event of each job and type, and a digest of all events in their order.
func reduce(transaction client.Transaction, event *client.Event) error {
	const jobKey, uuidSize = `"job_id":"`, 36
	offset := bytes.LastIndex(event.Data, []byte(jobKey)) + len(jobKey)
	transaction.Set(string(event.Data[offset:][:uuidSize])+event.Type, event.Data)
	digest := readDigest(transaction).Chain(history.HashEvent(new(event.ToLogEvent())))
	transaction.Set("digest", binary.BigEndian.AppendUint64(nil, uint64(digest)))
	return nil
}

func readDigest(view client.View) history.Digest {
	if value, isFound := view.Get("digest"); isFound {
		return history.Digest(binary.BigEndian.Uint64(value))
	}
	return 0
}

func (b *syncBenchmark) measureDevice(ctx context.Context, index int) error {
	clock, loop, clientID := link.NewClock(), new(link.Loop), fmt.Sprint("phone-", index)
	clock.SetOrigin(time.Now())
	deviceLink := link.New(link.NewModel(b.store, &workload.Device{Index: index, Network: &phoneNetwork}), clock, loop)
	defer loop.Close()
	defer deviceLink.Close()

	var names []string
	isFollowed := make([]bool, b.store.Group.JobCount)
	var rule atomic.Pointer[auth.Rule]
	addJob := func(job int) {
		names, isFollowed[job] = append(names, b.store.GetJobTopic(job)), true
		rule.Store(&auth.Rule{Right: auth.Topics, Store: storeID, TopicLimit: auth.TopicLimit{TopicNames: slices.Clone(names)}})
	}
	for job := jobStride/2 + index; job < len(isFollowed); job += jobStride {
		addJob(job)
	}
	startTime, previousSize := time.Now(), int64(0)
	device, err := client.Open(client.Options{
		StoreID: storeID, ClientID: clientID, Storage: client.SQLite(filepath.Join(b.directory, clientID)), Topics: &client.Topics{Names: names}, Reduce: reduce,
		Server: client.Server{URLs: b.urls, Dial: deviceLink.Dial, TLSConfig: b.tlsConfig, Token: func(context.Context) (string, error) {
			return b.mintToken(auth.Permissions{Rules: []auth.Rule{*rule.Load()}, ClientIDs: []string{clientID}})
		}},
	})
	if err != nil {
		return err
	}
	defer func() { _ = device.Close() }()
	for step := 0; step <= addedJobCount; step++ {
		label, wait := "first sync", device.WaitUntilSynced
		if step > 0 {
			// The device's token lacks the job, as after a reassignment.
			addJob(len(isFollowed)*step/(addedJobCount+1) + index)
			label, wait, startTime = "one more job", device.WaitForTopics, time.Now()
			err = device.SetTopics(ctx, &client.Topics{Names: names})
		}
		if err = errors.Join(err, wait(ctx)); err != nil {
			return err
		}
		duration, size := time.Since(startTime), deviceLink.GetByteCount(link.Down)
		eventCount, err := b.checkView(device, isFollowed)
		if err = errors.Join(err, device.WaitUntilSynced(ctx)); err != nil {
			return err
		}
		fmt.Printf("%s, %s: %.2f s, %d kB; the view has %d of %d events\n", clientID, label, duration.Seconds(), (size-previousSize)/1000, eventCount, len(b.log))
		previousSize = deviceLink.GetByteCount(link.Down)
	}
	return nil
}

func (b *syncBenchmark) checkView(device *client.Store, isFollowed []bool) (eventCount int, err error) {
	var expected history.Digest
	for _, event := range b.log {
		if isFollowed[event.job] {
			expected, eventCount = expected.Chain(event.hash), eventCount+1
		}
	}
	device.Query(func(view client.View) {
		if actual := readDigest(view); actual != expected {
			err = fmt.Errorf("the view has digest %x, expected %x", actual, expected)
		}
	})
	return eventCount, err
}
