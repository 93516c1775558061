package testbucket

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/ports"
)

// StartSeaweedFS runs a real S3 server on loopback. Without the program weed, it skips the test, except in CI.
func StartSeaweedFS(t testing.TB) Endpoint {
	if _, err := exec.LookPath("weed"); err != nil && os.Getenv("CI") == "" {
		t.Skip("the program weed of SeaweedFS is not installed")
	}
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	config := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, accessKeyID, secretKey)
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	firstPort, err := ports.Reserve(len(portFlags))
	require.NoError(t, err)
	command := exec.Command("weed", "-logdir="+directory, "server", "-s3", "-dir="+directory, "-ip=127.0.0.1", "-s3.config="+configPath, "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0",
		"-filer.localSocket="+filepath.Join(directory, "filer.sock"), "-s3.localSocket="+filepath.Join(directory, "s3.sock"))
	for index, name := range portFlags {
		command.Args = append(command.Args, fmt.Sprintf("-%s=%d", name, firstPort+index))
	}
	command.Dir = directory
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })

	address := fmt.Sprint("127.0.0.1:", firstPort)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	endpoint := Endpoint("http://" + address)
	bucket := endpoint.OpenBucket(t, "startup")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_ = client.MakeBucket(ctx, BucketName, minio.MakeBucketOptions{}) // The write shows whether it exists.
		// The first writes can succeed while the server still waits to create its other volumes.
		for index := range 32 {
			require.NoError(collect, bucket.Put(ctx, fmt.Sprint(index), make([]byte, 64<<10)))
		}
	}, 3*time.Minute, 200*time.Millisecond)
	return endpoint
}
