// Package startup establishes which node of which cluster a process is, before its engine runs.
//
// The node and the simulator take the same steps: open the database, Load, NewStarter, and Starter.TryStart
// until it returns a Member. Meanwhile, Starter.Answer serves the requests of other nodes.
//
// Invariants:
//   - Only an InitRequest creates a cluster, and with it replicas that are empty and complete (init.go).
//     A node that names no other node sends that request to itself.
//   - A data directory belongs to one node of one cluster for ever.
//   - An empty directory gets an existing node ID from Settings or from the PeerRecord, never from its address.
//
// The package uses no socket and reads no clock. A Starter is safe for concurrent use.
package startup

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/storage"
)

const (
	directoryValueName = "directory"
	// maxInitialSeedCount bounds the initial nodes that a waiting node polls, because all of them may be waiting.
	maxInitialSeedCount = 8
)

var (
	// ErrRemoved means that the node has left its cluster for good.
	ErrRemoved = errors.New("was removed from its cluster")
	// ErrForeignDirectory means that the data directory is not the one that the settings or the peer file describe.
	ErrForeignDirectory = errors.New("wrong data directory")
	// ErrJoinAddressesRequired prevents two histories: on an empty disk or on a copy from before
	// the other nodes joined, a node that names no other node would elect itself.
	ErrJoinAddressesRequired = fmt.Errorf("a node that created its cluster alone must run with --join and the peer addresses of the other, present or future, nodes: %w", placement.ErrInvalid)
)

// Settings is what an operator has said about a node.
type Settings struct {
	// Self has no ID on a node that lets the cluster choose one.
	Self placement.Node
	// ClusterID, if set, is the only cluster that the node may be in.
	ClusterID string
	// InitialNodes, PartitionCount and ReplicaCount describe the cluster that an InitRequest creates.
	InitialNodes                 []placement.Node
	PartitionCount, ReplicaCount int
	// SeedAddresses, in the place of InitialNodes, holds peer addresses of a cluster to join.
	SeedAddresses []string
	// DialAddresses overrides the peer addresses of other nodes, by node ID.
	DialAddresses map[uint64]string
	// DataDirectory and PeerFile are for error messages.
	DataDirectory, PeerFile string
}

// IsAlone reports whether the settings name no other node.
func (s Settings) IsAlone() bool { return len(s.SeedAddresses) == 0 && len(s.InitialNodes) <= 1 }

// HasOnlyRemovedSeeds reports whether current has one node and one replica, and each seed is the address of a removed node,
// as after the move of a single node. That node does not await its seeds, so it must admit no other: a copy of its disk would not wait either.
func (s Settings) HasOnlyRemovedSeeds(current *placement.Map) bool {
	if len(s.SeedAddresses) == 0 || current.ReplicaCount > 1 || len(current.Nodes()) > 1 {
		return false
	}
	var removedAddresses []string
	for _, nodeID := range current.ListRemovedNodes() {
		removed, _ := current.FindNode(nodeID)
		removedAddresses = append(removedAddresses, removed.PeerAddress)
	}
	return !slices.ContainsFunc(s.SeedAddresses, func(address string) bool { return !slices.Contains(removedAddresses, address) })
}

func (s Settings) getDialAddress(node placement.Node) string {
	return cmp.Or(s.DialAddresses[node.ID], node.PeerAddress)
}

func (s Settings) sortInitialNodes() []placement.Node {
	return slices.SortedFunc(slices.Values(s.InitialNodes), func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
}

// listSeeds returns the addresses of the other nodes that the settings name.
func (s Settings) listSeeds() []string {
	addresses := slices.DeleteFunc(slices.Clone(s.SeedAddresses), func(address string) bool { return address == s.Self.PeerAddress })
	for _, node := range s.sortInitialNodes() {
		if node.ID != s.Self.ID && len(addresses) < maxInitialSeedCount {
			addresses = append(addresses, s.getDialAddress(node))
		}
	}
	return addresses
}

// Environment is what a Starter uses apart from its database.
type Environment struct {
	Settings
	// PeerRecord is nil without a readable peer file. DeletePeerFile removes that of another node or cluster.
	// PeerFileErr says why the files beside an empty directory may belong to a cluster all the same.
	PeerRecord     *PeerRecord
	PeerFileErr    error
	DeletePeerFile func() error
	// Send returns the Response of each address. It must not be called with a mutex held.
	Send func(request Request, addresses ...string) []Response
	// ListCallers returns the addresses of the nodes that have dialed this process as nodeID.
	ListCallers func(nodeID uint64) []string
	// Random yields cluster IDs.
	Random io.Reader
}

// directoryRecord holds the fields of placement.Node that describe a data directory.
type directoryRecord struct {
	JoinID    uint64 `json:"join_id,omitempty"`
	DiskEpoch uint64 `json:"disk_epoch,omitempty"`
}

// Stored is what a database knows of its node. It is zero in a new one. Placement is written last.
type Stored struct {
	Identity  storage.Identity
	Placement *placement.Map
	directory directoryRecord
}

// Load reads what db knows of its node. After an error, the result has what was readable.
func Load(db *storage.DB) (stored Stored, err error) {
	if stored.Identity, _, err = db.ReadIdentity(); err != nil {
		return Stored{}, err
	}
	if err := readJSON(db, directoryValueName, &stored.directory); err != nil {
		return stored, err
	}
	stored.Placement, err = engine.LoadPlacement(db)
	return stored, err
}

// readJSON leaves value unchanged if db has none with that name.
func readJSON(db *storage.DB, name string, value any) error {
	data, err := db.ReadNodeValue(name)
	if len(data) == 0 {
		return err
	}
	return json.Unmarshal(data, value)
}

func writeJSON(db *storage.DB, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return db.WriteNodeValue(name, data)
}

// Member is what a start establishes. All but PeerRecord goes into engine.Config.
type Member struct {
	Self            placement.Node
	Placement       *placement.Map
	HasUnknownSeeds bool
	MinMapVersion   uint64
	// PeerRecord is the content of the peer file, or nil.
	PeerRecord *PeerRecord
}

// Starter makes a process a Member.
type Starter struct {
	Environment
	db *storage.DB
	// mutex guards stored, preparationCount, PeerRecord and the writes to db.
	mutex  sync.Mutex
	stored Stored
	// preparationCount counts the initial maps that this process has stored.
	preparationCount int
}

// NewStarter checks stored, the result of Load, against env.
func NewStarter(env Environment, db *storage.DB, stored Stored) (*Starter, error) {
	s := &Starter{Environment: env, db: db, stored: stored}
	if stored.Identity.NodeID != 0 {
		return s, s.checkDirectory()
	}
	if stored.directory.JoinID == 0 {
		if err := binary.Read(env.Random, binary.BigEndian, &s.stored.directory.JoinID); err != nil {
			return nil, err
		}
	}
	return s, writeJSON(db, directoryValueName, s.stored.directory)
}

func (s *Starter) checkDirectory() error {
	identity, current, record := s.stored.Identity, s.stored.Placement, s.PeerRecord
	description := fmt.Sprintf("%s belongs to node %d of cluster %s", s.DataDirectory, identity.NodeID, identity.ClusterID)
	switch {
	case s.Self.ID != 0 && s.Self.ID != identity.NodeID:
		return fmt.Errorf("%w: %s, but --node-id is %d", ErrForeignDirectory, description, s.Self.ID)
	case s.ClusterID != "" && s.ClusterID != identity.ClusterID:
		return fmt.Errorf("%w: %s, but --cluster-id is %s", ErrForeignDirectory, description, s.ClusterID)
	case record != nil && !record.matches(identity):
		return fmt.Errorf("%w: %s, but the peer file %s to node %d of cluster %s; use that node's directory or an empty one, or delete the peer file",
			ErrForeignDirectory, description, s.PeerFile, record.NodeID, record.ClusterID)
	case current == nil:
		return nil
	case IsRemoved(current, identity.NodeID):
		return fmt.Errorf("node %d %w; to add this machine again, empty %s and join with a new node ID", identity.NodeID, ErrRemoved, s.DataDirectory)
	}
	for _, node := range s.InitialNodes {
		if _, isFound := current.FindNode(node.ID); !isFound {
			return fmt.Errorf("%w: %s, which has no node %d, but --peers names one", ErrForeignDirectory, description, node.ID)
		}
	}
	return nil
}

func (s *Starter) getState() (Stored, *PeerRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stored, s.PeerRecord
}

// TryStart makes one attempt. After an error with CodeWaiting, the caller repeats it. Any other error is final.
func (s *Starter) TryStart() (Member, error) {
	stored, record := s.getState()
	var err error
	switch {
	case s.IsAlone() && stored.Placement != nil && len(stored.Placement.Nodes()) > 1:
		err = ErrJoinAddressesRequired
	case s.IsAlone() && record != nil && len(record.Peers) > 0:
		err = fmt.Errorf("%w; the peer file %s shows that cluster %s has the nodes %v. Delete it only after all of them are gone",
			ErrJoinAddressesRequired, s.PeerFile, record.ClusterID, record.Peers)
	case stored.Placement != nil:
		err = s.checkListedAddress(stored.Placement, stored.Identity.NodeID)
	case s.IsAlone() && stored.Identity.NodeID != 0:
		// A crash has interrupted the creation.
		_, err = s.adoptInitialMap(stored.Identity.ClusterID, nil)
	case s.IsAlone() && s.PeerFileErr != nil:
		err = fmt.Errorf("%s is empty, and it is unknown whether its cluster exists: %w", s.DataDirectory, s.PeerFileErr)
	case len(s.InitialNodes)+len(s.SeedAddresses) == 0 && s.ClusterID == "":
		err = s.initialize(InitRequest{}, []placement.Node{s.Self})
	default:
		err = s.joinCluster(stored.Identity, record)
	}
	if stored, record = s.getState(); err != nil {
		return Member{}, err
	} else if stored.Placement == nil {
		return Member{}, fmt.Errorf("%w: %s has an identity but no placement", ErrForeignDirectory, s.DataDirectory)
	}
	member := Member{Self: s.Self, Placement: stored.Placement, PeerRecord: record}
	member.Self.ID, member.Self.DiskEpoch = stored.Identity.NodeID, stored.directory.DiskEpoch
	member.HasUnknownSeeds = len(s.SeedAddresses) > 0 && !s.HasOnlyRemovedSeeds(stored.Placement)
	if record != nil && record.MapVersion > stored.Placement.Version {
		member.MinMapVersion = record.MapVersion
	}
	return member, nil
}

// checkListedAddress fails if another process runs as nodeID at the address that current lists.
func (e *Environment) checkListedAddress(current *placement.Map, nodeID uint64) error {
	listed, _ := current.FindNode(nodeID)
	return e.checkOtherProcess(current.ClusterID, listed)
}

func (e *Environment) checkOtherProcess(clusterID string, listed placement.Node) error {
	if listed.PeerAddress == "" || listed.PeerAddress == e.Self.PeerAddress {
		return nil
	}
	answer := e.Send(Request{Kind: KindIdentify}, listed.PeerAddress)[0].Identity
	if answer.IsRunning && answer.ClusterID == clusterID && answer.NodeID == listed.ID && answer.PeerAddress != e.Self.PeerAddress {
		return fmt.Errorf("%w: node %d runs on it at %s", placement.ErrReplaced, listed.ID, listed.PeerAddress)
	}
	return nil
}

// storeMembership may be repeated after a crash at any step. It requires mutex.
func (s *Starter) storeMembership(identity storage.Identity, current *placement.Map, createState func() error) error {
	if s.stored.Placement != nil {
		return nil
	}
	if s.stored.Identity.NodeID != 0 && s.stored.Identity != identity {
		return fmt.Errorf("%w: %s belongs to node %d of cluster %s", ErrForeignDirectory, s.DataDirectory, s.stored.Identity.NodeID, s.stored.Identity.ClusterID)
	}
	if s.PeerRecord != nil && !s.PeerRecord.matches(identity) {
		if err := s.DeletePeerFile(); err != nil {
			return fmt.Errorf("delete the peer file of cluster %s: %w", s.PeerRecord.ClusterID, err)
		}
		s.PeerRecord = nil
	}
	if err := s.db.WriteIdentity(identity); err != nil {
		return err
	}
	s.stored.Identity = identity
	if err := createState(); err != nil {
		return err
	}
	if err := engine.StorePlacement(s.db, current); err != nil {
		return err
	}
	s.stored.Placement = current
	return nil
}

// IsRemoved reports whether a node must stop. A removed node keeps running while a group still counts on it.
func IsRemoved(current *placement.Map, nodeID uint64) bool {
	self, _ := current.FindNode(nodeID)
	return self.State == placement.NodeRemoved && len(current.ListGroups(nodeID)) == 0
}
