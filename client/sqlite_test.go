package client_test

import (
	"bufio"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

const childVariable = "LINEAL_TEST_CHILD"

func TestMain(m *testing.M) {
	if mode := os.Getenv(childVariable); mode != "" {
		fmt.Println("error", runChild(mode, os.Args[1], os.Args[2:]))
		return
	}
	m.Run()
}

// runChild commits until it fails or is killed, and prints commits and outcomes.
func runChild(mode, path string, urls []string) error {
	switch mode {
	case "rebuild":
		return runRebuildChild(path, urls)
	case "snapshot":
		return runSnapshotChild(path, urls)
	case "sql":
		return runSQLChild(path, urls[0])
	case "worker":
		return runWorkerChild(urls)
	}
	store, err := client.Open(client.Options{
		StoreID: storeID, Storage: client.SQLite(path), Server: client.Server{URLs: urls}, Reduce: reduce, Rebase: rebase,
		OnOutcome: func(outcome client.Outcome) {
			fmt.Println("outcome", outcome.Event.ID, outcome.Kind, outcome.Event.Seq)
		},
	})
	if err != nil {
		return err
	}
	if mode == "small disk" {
		signal.Ignore(syscall.SIGXFSZ)
		if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 200_000, Max: 200_000}); err != nil {
			return err
		}
	}
	for index := 0; ; index++ {
		receipt, err := store.Commit([]client.Event{newEvent("note", index), newClaim(index, "child"), newEvent("stamp", 0)}[index%3])
		if err != nil {
			return fmt.Errorf("is storage error: %t, state: %s, close fails: %t",
				errors.Is(err, client.ErrStorage), store.Status().State, errors.Is(store.Close(), client.ErrStorage))
		}
		fmt.Println("commit", receipt.ID)
		time.Sleep(time.Millisecond)
	}
}

// runChildProcess returns the child's lines. killDelay, if not 0, counts from its first line.
func runChildProcess(t *testing.T, mode string, killDelay time.Duration, arguments ...string) (lines []string) {
	command := exec.CommandContext(newContext(t), os.Args[0], arguments...)
	command.Env, command.Stderr = append(os.Environ(), childVariable+"="+mode), os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		if lines = append(lines, scanner.Text()); len(lines) == 1 && killDelay > 0 {
			time.AfterFunc(killDelay, func() { _ = command.Process.Kill() })
		}
	}
	require.Equal(t, killDelay > 0, command.Wait() != nil, "output: %v", lines)
	return lines
}

func TestSQLiteSurvivesKill(t *testing.T) {
	cluster, path, random := startCluster(t), newPath(t), rand.New(rand.NewPCG(1, 2))
	other := openStore(t, cluster.URLs(), client.Options{})
	var lines []string
	for round := range 12 {
		commit(t, other, newClaim(3*round+1, "parent"))
		killDelay := time.Duration(1+random.IntN(500)) * time.Millisecond
		lines = append(lines, runChildProcess(t, "commit", killDelay, append([]string{path}, cluster.URLs()...)...)...)
	}
	store := openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(path), OnOutcome: func(outcome client.Outcome) {
		lines = append(lines, fmt.Sprint("outcome ", outcome.Event.ID, " ", outcome.Kind, " ", outcome.Event.Seq))
	}})
	log := checkConvergence(t, client.Server{URLs: cluster.URLs()}, store, other)
	require.NoError(t, store.Close())

	seqByID := map[string]uint64{}
	for _, event := range log {
		seqByID[event.ID] = event.Seq
	}
	var commitIDs []string
	outcomeIndexByID := map[string]int{}
	for _, line := range lines {
		fields := strings.Fields(line)
		if id := fields[1]; fields[0] == "commit" {
			commitIDs = append(commitIDs, id)
		} else {
			require.Equal(t, fmt.Sprint(seqByID[id]), fields[3], line)
			require.Equal(t, seqByID[id] != 0, fields[2] == "confirmed", line)
			if outcomeIndexByID[id] == 0 {
				outcomeIndexByID[id] = len(outcomeIndexByID) + 1
			}
		}
	}
	previousIndex := 0
	for _, id := range commitIDs {
		require.Greater(t, outcomeIndexByID[id], previousIndex, "outcome of %s is missing or out of order", id)
		previousIndex = outcomeIndexByID[id]
	}
}

func TestCommitWithoutConnectionIsDurableWithItsView(t *testing.T) {
	for name, disconnect := range map[string]func(*client.Store, *testcluster.Cluster){
		"GoOffline":       func(store *client.Store, _ *testcluster.Cluster) { store.GoOffline() },
		"lost connection": func(_ *client.Store, cluster *testcluster.Cluster) { cluster.Stop(0) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, path := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}), newPath(t)
			store := openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(path)})
			confirm(t, store, newNotes(3)...)
			disconnect(store, cluster)
			waitForStatus(t, store, func(status client.Status) bool { return status.State != client.StateLive })
			commit(t, store, newClaim(42, "bob"))

			// A copy of the open files is what a crash leaves.
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(path))))
			reopened := openStore(t, nil, client.Options{Storage: client.SQLite(filepath.Join(directory, filepath.Base(path)))})
			require.EqualValues(t, 3, reopened.Status().Cursor.Seq)
			require.Equal(t, 1, reopened.Status().PendingCount)
		})
	}
}

func TestStorageFailureIsExplicitAndLosesNoCommit(t *testing.T) {
	path := newPath(t)
	lines := runChildProcess(t, "small disk", 0, path)
	require.Equal(t, "error is storage error: true, state: stopped, close fails: true", lines[len(lines)-1])
	require.Greater(t, len(lines), 1)
	require.Equal(t, len(lines)-1, openStore(t, nil, client.Options{Storage: client.SQLite(path)}).Status().PendingCount)
}

func TestFullDiskRefusesCommitsAndUploadsPendingEvents(t *testing.T) {
	server, path := client.Server{URLs: startCluster(t).URLs()}, newPath(t)
	store, err := client.Open(client.Options{StoreID: storeID, Storage: client.SQLite(path), Server: server, StartOffline: true})
	require.NoError(t, err)
	receipt := commit(t, store, newNotes(3)...)
	require.NoError(t, store.LimitFileSize())
	_, err = store.Commit(newEvent("note", strings.Repeat("x", 500_000)))
	require.ErrorIs(t, err, client.ErrStorage)
	require.ErrorContains(t, store.Status().LastError, "disk is full")

	store.GoOnline()
	require.Equal(t, client.Confirmed, waitForOutcome(t, receipt).Kind)
	require.ErrorIs(t, waitForState(t, store, client.StateStopped).LastError, client.ErrStorage)
	require.ErrorIs(t, store.Close(), client.ErrStorage)
	reopened := openStore(t, server.URLs, client.Options{Storage: client.SQLite(path), Reduce: func(client.Transaction, *client.Event) error { return nil }})
	require.NoError(t, reopened.WaitUntilSynced(newContext(t)))
	require.Len(t, readLog(t, server), 3)
}

func TestFullDiskUploadsRecoveredEvents(t *testing.T) {
	server, storage := client.Server{URLs: startNode(t)}, client.SQLite(newPath(t))
	original := openStore(t, startNode(t), client.Options{Storage: storage})
	confirm(t, original, newNotes(3)...)
	require.NoError(t, original.Close())
	store, err := client.Open(client.Options{StoreID: storeID, Storage: storage, Server: server})
	require.NoError(t, err)
	require.ErrorIs(t, store.WaitUntilSynced(newContext(t)), client.ErrHistoryMismatch)
	store.GoOffline()
	require.NoError(t, store.Recover(newContext(t)))
	require.NoError(t, store.LimitFileSize())
	_, err = store.Commit(newEvent("note", strings.Repeat("x", 500_000)))
	require.ErrorIs(t, err, client.ErrStorage)

	store.GoOnline()
	require.Zero(t, waitForState(t, store, client.StateStopped).PendingCount)
	require.ErrorIs(t, store.Close(), client.ErrStorage)
	require.Len(t, readLog(t, server), 3)
}

func TestSQLiteAllowsOneStoreAtATime(t *testing.T) {
	path := newPath(t)
	options := client.Options{StoreID: storeID, Storage: client.SQLite(path)}
	// The first round creates the file; the second only reads it.
	for range 2 {
		store := openStore(t, nil, options)
		_, err := client.Open(options)
		require.ErrorIs(t, err, client.ErrLocked)
		require.Contains(t, runChildProcess(t, "commit", 0, path)[0], client.ErrLocked.Error())
		require.NoError(t, store.Close())
	}
}

func TestSQLiteRefusesForeignFiles(t *testing.T) {
	for expected, statement := range map[string]string{
		`belongs to store "other"`:  `UPDATE device SET store_id = 'other'`,
		`belongs to client "other"`: `UPDATE device SET client_id = 'other'`,
		"schema version is 1":       `PRAGMA user_version = 1`,
		"another application":       `PRAGMA application_id = 0`,
	} {
		path := newPath(t)
		options := client.Options{StoreID: storeID, ClientID: "tablet", Storage: client.SQLite(path)}
		require.NoError(t, openStore(t, nil, options).Close())
		database, err := sql.Open("sqlite", path)
		require.NoError(t, err)
		_, err = database.Exec(statement)
		require.NoError(t, errors.Join(err, database.Close()))
		_, err = client.Open(options)
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}

	path, content := newPath(t), strings.Repeat("not a database ", 100)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	_, err := client.Open(client.Options{StoreID: storeID, Storage: client.SQLite(path)})
	require.ErrorIs(t, err, client.ErrStorage)
	data, _ := os.ReadFile(path)
	require.Equal(t, content, string(data))
}

func TestSQLiteKeepsAnyKeyAndPath(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new directory", "a?b#c%20.db")
	view := map[string][]byte{"": {1}, "empty": {}, "a\x00b": {0}, "a\x00c": {2}, "\xff": {0xff}, "1.0": []byte("1.0")}
	for index := range 200 {
		view[fmt.Sprint(index)] = []byte{byte(index)}
	}
	store := openStore(t, nil, client.Options{Storage: client.SQLite(path), Start: &client.Snapshot{View: view}})
	require.NoError(t, store.Close())
	require.FileExists(t, path)
	reopened := openStore(t, nil, client.Options{Storage: client.SQLite(path)})
	require.Equal(t, view, readView(reopened))
	require.Equal(t, store.ClientID(), reopened.ClientID())
}

func TestCommitOfLiveStoreIsDurableWithItsView(t *testing.T) {
	for _, isCallbackRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("callback is running: ", isCallbackRunning), func(t *testing.T) {
			urls, path := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}).URLs(), newPath(t)
			// The callback for the commit's own event keeps it pending in the storage.
			released := make(chan struct{})
			defer close(released)
			store := openStore(t, urls, client.Options{Storage: client.SQLite(path), OnConfirmed: func(records []client.Record) {
				if isCallbackRunning || records[0].Seq > 1 {
					<-released
				}
			}})
			confirm(t, openStore(t, urls, client.Options{}), newNotes(1)...)
			waitForSeq(t, store, 1)
			commit(t, store, newClaim(42, "bob"))

			directory, seqs := t.TempDir(), make(chan uint64, 2)
			callbackContext, endCallback := context.WithCancel(t.Context())
			defer endCallback()
			require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(path))))
			reopened := openStore(t, urls, client.Options{
				Storage: client.SQLite(filepath.Join(directory, filepath.Base(path))), StartOffline: true,
				OnConfirmed: func(records []client.Record) {
					seqs <- records[0].Seq
					<-callbackContext.Done()
				},
			})
			require.EqualValues(t, 1, reopened.Status().Cursor.Seq)
			require.Equal(t, 1, reopened.Status().PendingCount)
			if isCallbackRunning {
				require.EqualValues(t, 1, receiveValue(t, seqs))
				require.EqualValues(t, 1, reopened.Status().CallbackLag)
				endCallback()
				waitForStatus(t, reopened, func(status client.Status) bool { return status.CallbackLag == 0 })
			}
		})
	}
}
