package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/node"
)

func TestSizeWithACommaIsRefused(t *testing.T) {
	var size byteSize
	require.ErrorContains(t, size.UnmarshalText([]byte("1,5GiB")), "comma")
	require.NoError(t, size.UnmarshalText([]byte("1.5GiB")))
	require.EqualValues(t, 3<<29, size)
}

func TestArchiveWhosePrefixCannotBeListedIsRefused(t *testing.T) {
	for url, isValid := range map[string]bool{"s3://b": true, "s3://b/a/c/": true, "s3://b/a//c": false, "s3://b/a/./c": false, "file:///a//c": true} {
		_, err := (&archiveFlags{Archive: url, ArchiveInterval: time.Second, ArchiveGracePeriod: time.Hour}).buildConfig()
		require.Equal(t, isValid, err == nil, "%s: %v", url, err)
	}
}

func TestNodeTakesItsFailureDomainFromPeers(t *testing.T) {
	flags := clusterFlags{NodeID: 2, ReplicaCount: 3, RebuildDelay: time.Minute, SlowNodeDelay: time.Second}
	require.NoError(t, flags.Peers.UnmarshalText([]byte("1=a:7001@west,2=b:7001@east")))
	var config node.Config
	require.NoError(t, flags.applyTo(&config))
	require.Equal(t, "east", config.FailureDomain)
}
