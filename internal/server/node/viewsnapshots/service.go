// Package viewsnapshots keeps the view snapshots of a store on its replicas, and answers the
// queries with which a device that starts from a snapshot finds the outcomes of its events.
package viewsnapshots

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/eventmarks"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/server/snapshotstore"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

const (
	snapshotCleanupInterval = 30 * time.Second
	// minSnapshotFreeSize keeps snapshots, which can be computed again, this far from the disk's reserve.
	minSnapshotFreeSize = 1 << 30
)

// Service implements httpapi.Snapshots.
type Service struct {
	env          *nodeenv.Environment
	leaders      *requests.Client
	calls        *rpc.Calls
	replicas     *reads.LocalReader
	marks        *eventmarks.Service
	files        *snapshotstore.Store
	readManifest rpc.Procedure[snapshotCall, *viewsnapshot.Manifest]
	readPart     rpc.Procedure[snapshotCall, []byte]
	writePart    rpc.Procedure[snapshotCall, struct{}]
	publish      rpc.Procedure[snapshotCall, []viewsnapshot.PartID]
	findOutcomes rpc.Procedure[snapshotCall, []apiwire.LoggedEvent]
	countEvents  rpc.Procedure[snapshotCall, eventlog.EventRange]
	listAuthors  rpc.Procedure[snapshotCall, []string]
	findDrops    rpc.Procedure[snapshotCall, []apiwire.Drop]
}

// snapshotCall holds the arguments of each procedure.
type snapshotCall struct {
	StoreID        string                   `json:"store_id"`
	Generation     eventlog.StoreGeneration `json:"generation,omitzero"`
	ReducerVersion int                      `json:"reducer_version,omitzero"`
	PartID         viewsnapshot.PartID      `json:"part_id,omitzero"`
	Data           []byte                   `json:"data,omitzero"`
	Manifest       *viewsnapshot.Manifest   `json:"manifest,omitzero"`
	MaxSeq         uint64                   `json:"max_seq,omitzero"`
	// Cursor is the one at MaxSeq.
	Cursor     eventlog.Cursor        `json:"cursor,omitzero"`
	Events     apiwire.OutcomeRequest `json:"events,omitzero"`
	ClientIDs  []string               `json:"client_ids,omitzero"`
	IDPrefixes []string               `json:"id_prefixes,omitzero"`
	Barrier    storage.EntryID        `json:"barrier,omitzero"`
}

func (c *snapshotCall) getLogID() eventlog.LogID {
	return eventlog.LogID{StoreID: c.StoreID, Generation: c.Generation}
}

func New(
	env *nodeenv.Environment, directory datadir.Directory, calls *rpc.Calls, leaders *requests.Client, replicas *reads.LocalReader, marks *eventmarks.Service,
) *Service {
	files := snapshotstore.New(directory.GetSnapshotsPath())
	return &Service{
		env: env, leaders: leaders, calls: calls, replicas: replicas, marks: marks, files: files,
		readManifest: rpc.Register(calls, "read_view_manifest", func(_ context.Context, call snapshotCall) (*viewsnapshot.Manifest, error) {
			return files.ReadManifest(call.getLogID(), call.ReducerVersion), nil
		}),
		readPart: rpc.Register(calls, "read_view_part", func(_ context.Context, call snapshotCall) ([]byte, error) {
			return files.ReadPart(call.StoreID, call.PartID), nil
		}),
		writePart: rpc.Register(calls, "write_view_part", func(_ context.Context, call snapshotCall) (struct{}, error) {
			if err := checkAcceptsParts(env.NodeID, directory, replicas, call.StoreID); err != nil {
				return struct{}{}, err
			}
			return struct{}{}, files.WritePart(call.StoreID, call.PartID, call.Data)
		}),
		publish: rpc.Register(calls, "publish_view", func(_ context.Context, call snapshotCall) ([]viewsnapshot.PartID, error) {
			missing, err := files.Publish(time.Now(), call.getLogID(), call.Manifest)
			if len(missing) > 0 {
				// The worker would repeat the upload of parts that this replica cannot store.
				if err = checkAcceptsParts(env.NodeID, directory, replicas, call.StoreID); err == nil {
					err = files.CheckWritable(call.StoreID)
				}
			}
			return missing, err
		}),
		listAuthors: rpc.Register(calls, "list_prefix_authors", func(_ context.Context, call snapshotCall) ([]string, error) {
			return reads.ReadAfterBarrier(replicas, call.StoreID, call.Barrier, func() ([]string, error) {
				return replicas.ListAuthors(call.StoreID, call.MaxSeq, call.IDPrefixes)
			})
		}),
		findDrops: rpc.Register(calls, "find_drops", func(_ context.Context, call snapshotCall) ([]apiwire.Drop, error) {
			return reads.ReadAfterBarrier(replicas, call.StoreID, call.Barrier, func() ([]apiwire.Drop, error) {
				return replicas.FindDrops(call.StoreID, call.Events)
			})
		}),
		findOutcomes: rpc.Register(calls, "find_outcomes", func(_ context.Context, call snapshotCall) ([]apiwire.LoggedEvent, error) {
			return findOutcomesInHistory(replicas, call)
		}),
		countEvents: rpc.Register(calls, "count_client_events", func(_ context.Context, call snapshotCall) (eventlog.EventRange, error) {
			if err := checkHistory(replicas, call); err != nil {
				return eventlog.EventRange{}, err
			}
			return replicas.CountClientEvents(call.getLogID(), call.MaxSeq, call.ClientIDs)
		}),
	}
}

func checkAcceptsParts(nodeID uint64, directory datadir.Directory, replicas *reads.LocalReader, storeID string) error {
	if err := replicas.CheckHead(storeID, 0); err != nil {
		return err
	}
	usage, err := directory.GetDiskUsage()
	if minFreeSize := minSnapshotFreeSize + pebblekv.ComputeReserve(usage.TotalBytes); err == nil && usage.AvailBytes < minFreeSize {
		return fmt.Errorf("the disk of node %d has %d free bytes, but snapshots need %d", nodeID, usage.AvailBytes, minFreeSize)
	}
	return nil
}

func findOutcomesInHistory(replicas *reads.LocalReader, call snapshotCall) ([]apiwire.LoggedEvent, error) {
	if err := checkHistory(replicas, call); err != nil {
		return nil, err
	}
	return replicas.FindOutcomes(call.getLogID(), call.MaxSeq, call.Events)
}

// checkHistory refuses a replica that does not yet know of an accepted loss. A device would take
// its pending event for a part of the snapshot if only the lost history has it.
func checkHistory(replicas *reads.LocalReader, call snapshotCall) error {
	if call.Cursor.Seq == 0 {
		return nil
	}
	blocks, err := replicas.ReadBlocks(call.getLogID(), call.Cursor.Seq-1, 1)
	var prefix eventlog.Block
	if len(blocks) > 0 {
		prefix, err = blocks[0].SliceUntil(call.Cursor.Seq)
	}
	if err == nil && prefix.End != call.Cursor {
		err = fmt.Errorf("the replica is before seq %d, or has another history", call.Cursor.Seq)
	}
	return err
}

// callReplicas returns the results of the replicas that answer, and fails if none does. It
// skips suspect ones if it can, since each part would otherwise wait for a silent node.
func callReplicas[R any](ctx context.Context, v *Service, run rpc.Procedure[snapshotCall, R], call snapshotCall) (results []R, failures error) {
	type answer struct {
		result R
		err    error
	}
	nodeIDs := v.calls.ListReplicas(call.StoreID)
	if index := slices.IndexFunc(nodeIDs, v.calls.IsSuspect); index > 0 {
		nodeIDs = nodeIDs[:index]
	}
	for _, received := range nodeenv.MapConcurrently(nodeIDs, func(nodeID uint64) answer {
		result, err := run(ctx, nodeID, call)
		return answer{result, err}
	}) {
		if failures = errors.Join(failures, received.err); received.err == nil {
			results = append(results, received.result)
		}
	}
	if len(results) == 0 {
		return nil, rpc.DescribeReplicaFailures(call.StoreID, failures)
	}
	return results, nil
}

func (v *Service) ListManifests(ctx context.Context, log eventlog.LogID, reducerVersion int) ([]*viewsnapshot.Manifest, error) {
	manifests, err := callReplicas(ctx, v, v.readManifest, snapshotCall{StoreID: log.StoreID, Generation: log.Generation, ReducerVersion: reducerVersion})
	return slices.DeleteFunc(manifests, func(manifest *viewsnapshot.Manifest) bool { return manifest == nil }), err
}

func (v *Service) WritePart(ctx context.Context, storeID string, id viewsnapshot.PartID, data []byte) error {
	_, err := callReplicas(ctx, v, v.writePart, snapshotCall{StoreID: storeID, PartID: id, Data: data})
	return err
}

func (v *Service) Publish(ctx context.Context, log eventlog.LogID, manifest *viewsnapshot.Manifest) ([]viewsnapshot.PartID, error) {
	lists, err := callReplicas(ctx, v, v.publish, snapshotCall{StoreID: log.StoreID, Generation: log.Generation, Manifest: manifest})
	missing := slices.Concat(lists...)
	slices.SortFunc(missing, func(a, b viewsnapshot.PartID) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(missing), err
}

func (v *Service) ReadPart(ctx context.Context, storeID string, id viewsnapshot.PartID) ([]byte, error) {
	var failures []error
	nodeIDs := v.calls.ListReplicas(storeID)
	for _, nodeID := range nodeIDs {
		if data, err := v.readPart(ctx, nodeID, snapshotCall{StoreID: storeID, PartID: id}); data != nil {
			return data, nil
		} else if err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(nodeIDs) {
		return nil, rpc.DescribeReplicaFailures(storeID, errors.Join(failures...))
	}
	// A device reads the log instead of waiting for a replica that may have the part.
	return nil, nil
}

func (v *Service) FindOutcomes(ctx context.Context, log eventlog.LogID, cursor eventlog.Cursor, events apiwire.OutcomeRequest) ([]apiwire.LoggedEvent, error) {
	return rpc.CallFirstReplica(ctx, v.calls, log.StoreID, v.findOutcomes, snapshotCall{StoreID: log.StoreID, Generation: log.Generation, MaxSeq: cursor.Seq, Cursor: cursor, Events: events})
}

func (v *Service) CountClientEvents(ctx context.Context, log eventlog.LogID, cursor eventlog.Cursor, clientIDs []string) (eventlog.EventRange, error) {
	return rpc.CallFirstReplica(ctx, v.calls, log.StoreID, v.countEvents, snapshotCall{StoreID: log.StoreID, Generation: log.Generation, MaxSeq: cursor.Seq, Cursor: cursor, ClientIDs: clientIDs})
}

func (v *Service) ListAuthors(ctx context.Context, storeID string, minSeq uint64, idPrefixes []string) ([]string, error) {
	return requests.RetryAtBarrier(ctx, v.leaders, storeID, func(ctx context.Context, barrier storage.EntryID) ([]string, error) {
		return rpc.CallFirstReplica(ctx, v.calls, storeID, v.listAuthors, snapshotCall{StoreID: storeID, MaxSeq: minSeq, IDPrefixes: idPrefixes, Barrier: barrier})
	})
}

// removeUnusedFiles also gives up the copies of stores whose replica has moved to another node.
func (v *Service) removeUnusedFiles() {
	err := v.files.RemoveUnused(time.Now(), func(storeID string) bool {
		state, err := v.replicas.ReadStore(storeID)
		return err == nil && state.IsHidden() || !slices.Contains(v.calls.ListReplicas(storeID), v.env.NodeID)
	})
	if err != nil {
		v.env.Logger.Warn("cannot remove old view snapshots", "error", err)
	}
}

func (v *Service) RunCleanups() {
	for v.env.Sleep(snapshotCleanupInterval) {
		v.removeUnusedFiles()
	}
}

func (v *Service) ListMarks(ctx context.Context, storeID string) ([]uint64, error) {
	return v.marks.ReadMarks(ctx, storeID, true)
}

func (v *Service) FindDrops(ctx context.Context, storeID string, events apiwire.OutcomeRequest) ([]apiwire.Drop, error) {
	return requests.RetryAtBarrier(ctx, v.leaders, storeID, func(ctx context.Context, barrier storage.EntryID) ([]apiwire.Drop, error) {
		return rpc.CallFirstReplica(ctx, v.calls, storeID, v.findDrops, snapshotCall{StoreID: storeID, Events: events, Barrier: barrier})
	})
}
