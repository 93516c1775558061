package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// Each index ends with a backupwire.RunOrigin, so that a lost manifest costs no event and no deletion, and no upload needs another request.

const (
	// trailerFieldNumber is that of backupwire.RunExtents.Trailer.
	trailerFieldNumber = 2
	originSizeSize     = 4
)

// appendTrailer extends pack, which ends with the extents of origin.Run.
func appendTrailer(pack []byte, origin *backupwire.RunOrigin) ([]byte, error) {
	data, err := proto.Marshal(origin)
	if err != nil {
		return nil, err
	}
	pack = protowire.AppendTag(pack, trailerFieldNumber, protowire.BytesType)
	pack = protowire.AppendVarint(pack, uint64(len(data)+originSizeSize+checksumSize))
	pack = binary.LittleEndian.AppendUint32(append(pack, data...), uint32(len(data)))
	return binary.LittleEndian.AppendUint32(pack, computeChecksum(pack[origin.GetRun().GetIndexOffset():])), nil
}

// completeRun adds what the trailer of its index pack omits to run.
func completeRun(run *backupwire.Run, packName string, pack []byte) {
	extents := pack[run.GetIndexOffset()+run.GetHeadsSize():]
	run.IndexPack, run.ExtentsSize, run.ExtentsChecksum = packName, uint64(len(extents)), computeChecksum(extents)
}

// parseOrigin returns nil unless pack has an intact index with a trailer.
func parseOrigin(packName string, pack []byte) *backupwire.RunOrigin {
	end, origin := len(pack)-originSizeSize-checksumSize, &backupwire.RunOrigin{}
	if end < 0 {
		return nil
	}
	start := int64(end) - int64(binary.LittleEndian.Uint32(pack[end:]))
	if start < 0 || proto.Unmarshal(pack[start:end], origin) != nil {
		return nil
	}
	run, checkedSize := origin.GetRun(), end+originSizeSize
	if run == nil || run.GetIndexOffset() > uint64(start) || run.GetHeadsSize() > uint64(start)-run.GetIndexOffset() ||
		computeChecksum(pack[run.GetIndexOffset():checkedSize]) != binary.LittleEndian.Uint32(pack[checkedSize:]) {
		return nil
	}
	completeRun(run, packName, pack)
	return origin
}

// getLastUpload returns a name that orders runs by their latest changes.
func getLastUpload(run *backupwire.Run) string {
	return cmp.Or(run.GetLastUploadPack(), run.GetIndexPack())
}

func listRuns(origin *backupwire.RunOrigin) []*backupwire.Run {
	if origin == nil {
		return nil
	}
	return append(origin.GetEarlierRuns(), origin.GetRun())
}

// rebuildManifest combines the origins of the latest upload and the latest repack, which may have overlapped. It returns nil if no
// pack has one. That upload may have failed afterwards, but its run has only changes that its leader had applied.
func (p partitionObjects) rebuildManifest(ctx context.Context) (*backupwire.Manifest, error) {
	prefix, isPresent, lastPacks := p.buildPackKey(""), map[string]bool{}, map[string]string{}
	for key, err := range p.bucket.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		name := strings.TrimPrefix(key, prefix)
		isPresent[name], lastPacks[getBuildName(name)] = true, name
	}
	var uploaded, repacked *backupwire.RunOrigin
	for _, name := range slices.Backward(slices.Sorted(maps.Values(lastPacks))) {
		if name < repacked.GetRun().GetLastUploadPack() {
			break
		}
		pack, _, err := p.bucket.Get(ctx, p.buildPackKey(name))
		if err != nil && !IsDamage(err) {
			return nil, err
		}
		if origin := parseOrigin(name, pack); origin.GetRun().GetLastUploadPack() != "" {
			repacked = cmp.Or(repacked, origin)
		} else if origin != nil && uploaded == nil {
			if uploaded = origin; !slices.ContainsFunc(listRuns(origin), func(run *backupwire.Run) bool { return !isPresent[run.GetIndexPack()] }) {
				// The repack, if there is one, may have failed.
				repacked = nil
				break
			}
		}
	}
	runs := append(listRuns(repacked), slices.DeleteFunc(listRuns(uploaded), func(run *backupwire.Run) bool {
		return getLastUpload(run) <= repacked.GetRun().GetLastUploadPack()
	})...)
	if len(runs) == 0 {
		return nil, nil
	}
	return &backupwire.Manifest{Partition: p.partition, Runs: runs, CompleteTimeMs: max(uploaded.GetCompleteTimeMs(), repacked.GetCompleteTimeMs()), IsBehind: true}, nil
}
