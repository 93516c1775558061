package client

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
	"github.com/wistera/lineal/internal/server/snapshotstore"
)

// slowPartServer takes 5 s for each upload, and deletes parts after snapshotstore.GracePeriod.
type slowPartServer struct {
	mutex                       sync.Mutex
	renewalTimes                map[string]time.Time
	uploadCount, maxUploadCount int
}

func (s *slowPartServer) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.renewalTimes, func(_ string, renewalTime time.Time) bool {
		return time.Since(renewalTime) >= snapshotstore.GracePeriod
	})
	id, missing := path.Base(request.URL.Path), []string{}
	switch request.Method {
	case http.MethodPut:
		s.uploadCount++
		s.maxUploadCount = max(s.maxUploadCount, s.uploadCount)
		s.mutex.Unlock()
		time.Sleep(5 * time.Second)
		s.mutex.Lock()
		s.uploadCount--
		s.renewalTimes[id] = time.Now()
	case http.MethodPost:
		var manifest viewsnapshot.Manifest
		if err := json.NewDecoder(request.Body).Decode(&manifest); err != nil {
			return nil, err
		}
		for _, part := range manifest.Parts {
			if _, exists := s.renewalTimes[part.ID.String()]; exists {
				s.renewalTimes[part.ID.String()] = time.Now()
			} else {
				missing = append(missing, part.ID.String())
			}
		}
	}
	response := httptest.NewRecorder()
	err := json.NewEncoder(response).Encode(map[string]any{"id": id, "missing": missing})
	return response.Result(), err
}

// uploadSnapshots checks that one round stores all partCount parts of each of storeCount stores.
func uploadSnapshots(t *testing.T, storeCount, partCount int) (maxUploadCount int) {
	server := &slowPartServer{renewalTimes: map[string]time.Time{}}
	api, err := apiclient.New(apiclient.Config{URLs: []string{"http://node.invalid"}, HTTPClient: &http.Client{Transport: server}})
	require.NoError(t, err)
	var stores sync.WaitGroup
	for storeIndex := range storeCount {
		build := &snapshotBuild{endpoint: &endpoint{storeID: "crew"}}
		build.endpoint.apiOnce.Do(func() { build.endpoint.api = api })
		manifest := new(viewsnapshot.Manifest)
		var ids []viewsnapshot.PartID
		for index := range partCount {
			ids = append(ids, viewsnapshot.PartID{byte(storeIndex), byte(index >> 8), byte(index)})
			manifest.Parts = append(manifest.Parts, viewsnapshot.PartInfo{ID: ids[index]})
		}
		stores.Go(func() {
			assert.NoError(t, build.uploadParts(t.Context(), manifest, ids, nil))
			missing, err := api.PublishSnapshot(t.Context(), "crew", manifest)
			assert.NoError(t, err)
			missingCount := len(missing)
			assert.Zero(t, missingCount)
		})
	}
	stores.Wait()
	return server.maxUploadCount
}

func TestPartsDoNotExpireDuringALongUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		uploadSnapshots(t, 1, 1000)
		require.Greater(t, time.Since(startTime), 2*snapshotstore.GracePeriod)
	})
}

func TestEachStoreUploadsOnePartAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 1, uploadSnapshots(t, 1, 8))
		require.Equal(t, 4, uploadSnapshots(t, 4, 8))
	})
}
