package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/httpapi"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

const (
	// maxBatchPageSize bounds a response in bytes, apart from one event.
	maxBatchPageSize = 4 << 20
	// batchMemoryFactor is the peak memory of a request or a page as a multiple of its text.
	batchMemoryFactor = 3
	// maxRefillCount bounds the rounds that ask nodes for what did not fit into their parts of a page.
	maxRefillCount = 8
)

var errBatchMemory = fmt.Errorf("concurrent batch reads and store lists leave no memory for a page: %w", memory.ErrExhausted)

// batchReader serves the events of many stores in one request. It asks one replica of each partition.
type batchReader struct {
	*storeLister
	calls        *rpc.Calls
	findLeaderID func(storeID string) uint64
	readRanges   rpc.Procedure[batchCall, batchResult]
}

func (r *batchReader) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if err := r.serveBatch(response, request); err != nil {
		httpapi.WriteError(response, err)
	}
}

func (r *batchReader) serveBatch(response http.ResponseWriter, request *http.Request) error {
	grant, err := r.authenticator.AuthenticateRequest(request)
	if err != nil {
		return err
	}
	if _, err := apiwire.ParseQuery(request.URL.RawQuery, nil); err != nil {
		return err
	}
	ctx, cancel := httpapi.WithTokenExpiry(request.Context(), grant)
	defer cancel()
	// No store ID has a control character.
	owner := "\x02" + grant.GetShareName()
	reader, err := r.gateway.AdmitReader(owner, grant.GetShareName(), request)
	if err != nil {
		response.Header().Set("Connection", "close")
		return err
	}
	defer reader.Release()
	reservation := r.pollMemory.NewGroupReservation(owner, grant.GetShareName())
	defer reservation.Release()
	body, err := httpapi.ReadBody(request, apiwire.MaxBatchReadSize, &reservation)
	if err != nil {
		return err
	}
	// A request that holds memory must not wait for more.
	pageSize := maxBatchPageSize
	for ; reservation.GrowTo(batchMemoryFactor*(len(body)+pageSize+eventlog.MaxDataSize)) != nil; pageSize /= 4 {
		if pageSize <= eventlog.TargetBlockSize {
			return errBatchMemory
		}
	}
	ranges, err := apiwire.ParseBatchRead(bytes.TrimPrefix(body, []byte("\uFEFF")))
	for index := 0; err == nil && index < len(ranges); index++ {
		err = grant.CheckStore(auth.Read, ranges[index].StoreID)
	}
	if err != nil {
		return err
	}
	page, err := r.readPage(ctx, owner, ranges, pageSize)
	if err = cmp.Or(httpapi.CheckTokenExpiry(grant.ExpiresAt), err); err != nil {
		return err
	}
	reservation.Resize(cap(page))
	httpapi.WriteJSONText(response, page, grant)
	return nil
}

// partitionRanges holds the unanswered ranges of a partition, and the replicas that have not failed.
type partitionRanges struct {
	indexes []int
	nodeIDs []uint64
}

// listReplicasByLag returns the leader first, because a follower reaches a read barrier up to 400 ms later.
func (r *batchReader) listReplicasByLag(storeID string) []uint64 {
	nodeIDs, leaderID := r.calls.ListReplicas(storeID), r.findLeaderID(storeID)
	if index := slices.Index(nodeIDs, leaderID); index > 0 {
		return slices.Insert(slices.Delete(nodeIDs, index, index+1), 0, leaderID)
	}
	return nodeIDs
}

// readPage omits the stores that do not fit into maxSize bytes, and those that no replica can serve now.
func (r *batchReader) readPage(ctx context.Context, owner string, ranges []apiwire.StoreRange, maxSize int) ([]byte, error) {
	current, pending := r.env.Placement.Load(), map[uint64]*partitionRanges{}
	for index := range ranges {
		partition := current.FindPartition(ranges[index].StoreID)
		if pending[partition] == nil {
			pending[partition] = &partitionRanges{nodeIDs: r.listReplicasByLag(ranges[index].StoreID)}
		}
		pending[partition].indexes = append(pending[partition].indexes, index)
	}
	const opening = `{"stores":[`
	page, failure := []byte(opening), error(nil)
	for roundIndex := 0; len(pending) > 0 && len(page) < maxSize && ctx.Err() == nil; roundIndex++ {
		indexesByNode := map[uint64][]int{}
		for _, unanswered := range pending {
			if len(unanswered.nodeIDs) > 0 {
				nodeID := unanswered.nodeIDs[0]
				indexesByNode[nodeID] = append(indexesByNode[nodeID], unanswered.indexes...)
			}
		}
		isFailed, isOmitted := map[string]bool{}, map[int]bool{}
		nodeIDs, results := r.callNodes(ctx, owner, ranges, indexesByNode, maxSize-len(page))
		for callIndex, result := range results {
			if page = append(page, result.Text...); result.Failure != "" {
				failure = errors.New(result.Failure)
			}
			for _, storeID := range result.FailedStoreIDs {
				isFailed[storeID] = true
			}
			indexes := indexesByNode[nodeIDs[callIndex]]
			for _, index := range indexes[max(len(indexes)-result.OmittedCount, 0):] {
				isOmitted[index] = true
			}
		}
		// A node that has used up its part is asked again while the others leave a quarter of the page free.
		mayRefill := roundIndex < maxRefillCount && len(page) < maxSize/4*3
		hasFailed := func(index int) bool { return isFailed[ranges[index].StoreID] }
		for partition, unanswered := range pending {
			unanswered.indexes = slices.DeleteFunc(unanswered.indexes, func(index int) bool { return !hasFailed(index) && (!mayRefill || !isOmitted[index]) })
			if len(unanswered.indexes) == 0 {
				delete(pending, partition)
			} else if slices.ContainsFunc(unanswered.indexes, hasFailed) {
				unanswered.nodeIDs = unanswered.nodeIDs[1:]
			}
		}
	}
	if len(page) == len(opening) && len(ranges) > 0 {
		return nil, fmt.Errorf("no replica has answered for any of the %d stores: %w", len(ranges), errors.Join(failure, backend.ErrUnavailable))
	}
	return append(bytes.TrimSuffix(page, []byte(",")), "]}\n"...), nil
}

// callNodes divides maxSize among the nodes. Only the one with the earliest range may exceed its part, so each round makes progress.
// It sorts the indexes of each node. results[i] is the answer of nodeIDs[i].
func (r *batchReader) callNodes(ctx context.Context, owner string, ranges []apiwire.StoreRange, indexesByNode map[uint64][]int, maxSize int) (nodeIDs []uint64, results []batchResult) {
	for _, indexes := range indexesByNode {
		slices.Sort(indexes)
	}
	nodeIDs = slices.SortedFunc(maps.Keys(indexesByNode), func(a, b uint64) int { return cmp.Compare(indexesByNode[a][0], indexesByNode[b][0]) })
	results = make([]batchResult, len(nodeIDs))
	var calls sync.WaitGroup
	for callIndex, nodeID := range nodeIDs {
		call := batchCall{Owner: []byte(owner), MaxSize: maxSize / len(nodeIDs), MayExceed: callIndex == 0}
		if nodeID != r.env.NodeID {
			call.MaxSize = min(call.MaxSize, reads.MaxForwardedReadSize/4*3) // for base64
		}
		for _, index := range indexesByNode[nodeID] {
			call.Ranges = append(call.Ranges, ranges[index])
		}
		calls.Go(func() {
			var err error
			if results[callIndex], err = r.readRanges(ctx, nodeID, call); err != nil {
				results[callIndex] = batchResult{Failure: err.Error()}
				for _, unanswered := range call.Ranges {
					results[callIndex].FailedStoreIDs = append(results[callIndex].FailedStoreIDs, unanswered.StoreID)
				}
			}
		})
	}
	calls.Wait()
	return nodeIDs, results
}
