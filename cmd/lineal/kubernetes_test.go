package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/wistera/lineal/internal/harness/ports"
	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
)

// podController is a StatefulSet or a Job.
type podController struct {
	Metadata struct{ Name string }
	Spec     struct {
		Replicas int
		Ordinals struct{ Start int }
		Template struct {
			Spec struct{ Containers []podContainer }
		}
	}
}

type podContainer struct {
	Args    []string
	EnvFrom []struct {
		SecretRef struct{ Name string } `yaml:"secretRef"`
	} `yaml:"envFrom"`
	Env []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef struct {
				FieldPath string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
}

// readPodController returns the last document of a manifest.
func readPodController(t *testing.T, name string) (last podController) {
	text, err := os.ReadFile(filepath.Join("../../deploy", name))
	require.NoError(t, err)
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); err == nil; {
		err = decoder.Decode(&last)
	}
	require.ErrorIs(t, err, io.EOF)
	return last
}

// The nodes are processes with the pods' variables, in which only addresses and paths are replaced.
func TestKubernetesManifestsCreateGrowAndArchiveACluster(t *testing.T) {
	const nodeCount = 6
	f, authority := startClientFixture(t, nil), certificatetest.NewAuthority(t)
	addresses, err := ports.ReserveAddresses(2 * nodeCount)
	require.NoError(t, err)
	clientAddresses, peerAddresses, files := addresses[:nodeCount], addresses[nodeCount:], authority.Issue(certificates.PeerName)
	f.writeFile("jwt-secret", strings.Repeat("s", 32))
	archiveURL := "file://" + t.TempDir()
	secrets := map[string][]string{"lineal-archive": {"LINEAL_ARCHIVE=" + archiveURL, "LINEAL_ARCHIVE_INTERVAL=1s"}}
	replacements := []string{
		"/etc/lineal/peers/peer.pem", files.Certificate, "/etc/lineal/peers/peer.key", files.Key, "/etc/lineal/peers/ca.pem", authority.Certificate,
		"/etc/lineal/tokens/", "", "lineal-1.lineal-peers:7400", clientAddresses[0],
	}
	startPods := func(name string) {
		controller := readPodController(t, name)
		container, firstID := controller.Spec.Template.Spec.Containers[0], controller.Spec.Ordinals.Start
		for nodeID := firstID; nodeID < firstID+controller.Spec.Replicas; nodeID++ {
			replacements = append(replacements, fmt.Sprintf("%s-%d.lineal-peers:7450", controller.Metadata.Name, nodeID), peerAddresses[nodeID-1])
		}
		for nodeID := firstID; nodeID < firstID+controller.Spec.Replicas; nodeID++ {
			fields, references := map[string]string{
				"metadata.name": fmt.Sprintf("%s-%d", controller.Metadata.Name, nodeID),
				"metadata.labels['apps.kubernetes.io/pod-index']": strconv.Itoa(nodeID),
				"metadata.labels['topology.kubernetes.io/zone']":  fmt.Sprint("zone-", min(nodeID-1, nodeCount-nodeID)),
			}, []string{}
			f.variables = nil
			for _, source := range container.EnvFrom {
				f.variables = append(f.variables, secrets[source.SecretRef.Name]...)
			}
			for _, variable := range container.Env {
				value := strings.NewReplacer(references...).Replace(variable.Value) + fields[variable.ValueFrom.FieldRef.FieldPath]
				references = append(references, "$("+variable.Name+")", value)
				f.variables = append(f.variables, variable.Name+"="+strings.NewReplacer(append(replacements, ":7450", peerAddresses[nodeID-1])...).Replace(value))
			}
			startProcess(f, f.newCommand("serve", "--listen", clientAddresses[nodeID-1], "--data-dir", fields["metadata.name"], "--partition-count=4").Args...)
		}
	}
	token := strings.TrimSpace(f.mustRun("", "token", "--jwt-secret-file=jwt-secret", "--right=admin", "--all-stores"))
	clientVariables := []string{"LINEAL_TOKEN=" + token, "LINEAL_URL=http://" + clientAddresses[0]}

	startPods("kubernetes.yaml")
	f.variables = clientVariables
	initArguments := strings.Join(readPodController(t, "kubernetes-init.yaml").Spec.Template.Spec.Containers[0].Args, " ")
	f.mustRun("", strings.Fields(strings.NewReplacer(replacements...).Replace(initArguments))...)
	f.mustRun(formatLines(1, 7), "import", "crew")

	startPods("kubernetes-growth.yaml")
	f.variables = clientVariables
	waitUntil(t, func(t *assert.CollectT) {
		// The exit status is 1 while the cluster has a problem.
		output, _ := f.run("", "status", "--json")
		var status struct {
			Nodes []struct {
				SetID         int    `json:"set_id"`
				FailureDomain string `json:"failure_domain"`
				ReplicaCount  int    `json:"assigned_replica_count"`
			}
		}
		require.NoError(t, json.Unmarshal([]byte(output), &status))
		require.Len(t, status.Nodes, nodeCount)
		zonesBySet := map[int][]string{}
		for _, member := range status.Nodes {
			assert.Positive(t, member.ReplicaCount)
			zonesBySet[member.SetID] = append(zonesBySet[member.SetID], member.FailureDomain)
		}
		for _, zones := range zonesBySet {
			assert.ElementsMatch(t, []string{"zone-0", "zone-1", "zone-2"}, zones)
		}
	})
	waitUntil(t, func(t *assert.CollectT) {
		output, err := f.run("", "verify", archiveURL)
		require.NoError(t, err)
		assert.Contains(t, output, "7 events")
	})
}
