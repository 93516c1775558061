package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/wistera/lineal/internal/server/rawsocket"
)

const (
	// ProtocolVersion changes when nodes of different releases cannot understand each other.
	ProtocolVersion = 3

	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second
	requestTimeout   = 15 * time.Second
	// maxHandshakeSize has room for the initial map of the largest cluster.
	maxHandshakeSize = 2 << 20
)

// ErrRefused means that a node answered the handshake with an error.
var ErrRefused = errors.New("refused by peer")

// ErrPredatesUpgrade means that this node lacks the Upgrade.ID that it has stored before.
var ErrPredatesUpgrade = errors.New("its database is from before the upgrade of the cluster, so it may be from another cluster with the same flags")

var errNotJoined = errors.New("the node has not joined its cluster yet")

// handshake is the first frame of a connection. It is JSON in every version, so
// that a version mismatch can always be explained.
type handshake struct {
	Version   int          `json:"version"`
	ClusterID string       `json:"cluster_id"`
	From      uint64       `json:"from"`
	To        uint64       `json:"to"`
	Class     TrafficClass `json:"lane"`
	Address   string       `json:"address"`
	Upgrade   Upgrade      `json:"upgrade,omitzero"`
	// Request is set on classRequest.
	Request []byte `json:"request,omitempty"`
}

// Upgrade is what a node knows of placement.Map.UpgradeID, with respect to one peer.
type Upgrade struct {
	ID uint64 `json:"id"`
	// IsStoredByPeer: the peer's data directory has held ID.
	IsStoredByPeer bool `json:"is_stored_by_peer"`
}

type handshakeReply struct {
	Error    string `json:"error,omitempty"`
	Response []byte `json:"response,omitempty"`
}

func (h handshake) validate(config *Config) error {
	switch {
	case h.Version != ProtocolVersion:
		return fmt.Errorf("the dialing node has peer protocol version %d, and the dialed one %d; stop all nodes, and start them with one release", h.Version, ProtocolVersion)
	case h.Class == classRequest:
		return nil
	case config.ObserveCaller != nil:
		return errNotJoined
	case h.ClusterID != config.ClusterID:
		return fmt.Errorf("node %d belongs to cluster %.64q, node %d to cluster %.64q", h.From, h.ClusterID, config.NodeID, config.ClusterID)
	case h.To != config.NodeID:
		return fmt.Errorf("the address that node %d dials for node %d belongs to node %d", h.From, h.To, config.NodeID)
	case h.From == 0 || h.From == config.NodeID || h.Class > classRequest:
		return fmt.Errorf("handshake has the invalid node ID %d or traffic class %d", h.From, h.Class)
	}
	switch own := config.describeUpgrade(h.From); {
	case own.ID == 0 && h.Upgrade.IsStoredByPeer:
		return fmt.Errorf("node %d: %w", config.NodeID, ErrPredatesUpgrade)
	case h.Upgrade.ID == 0 && own.IsStoredByPeer:
		return fmt.Errorf("node %d: %s", h.From, ErrPredatesUpgrade.Error())
	case own.ID != 0 && h.Upgrade.ID != 0 && own.ID != h.Upgrade.ID:
		return fmt.Errorf("nodes %d and %d belong to different clusters that were created with the same flags", h.From, config.NodeID)
	}
	return nil
}

func (c *Config) describeUpgrade(nodeID uint64) Upgrade {
	if c.DescribeUpgrade == nil {
		return Upgrade{}
	}
	return c.DescribeUpgrade(nodeID)
}

// SendRequest sends request to the Handler.OnRequest of the node at address.
func SendRequest(ctx context.Context, address string, tlsConfig *tls.Config, request []byte) ([]byte, error) {
	connection, response, err := dial(ctx, address, tlsConfig, handshake{Class: classRequest, Request: request}, requestTimeout)
	if err != nil {
		return nil, err
	}
	connection.Close()
	return response, nil
}

func dial(ctx context.Context, address string, tlsConfig *tls.Config, hello handshake, timeout time.Duration) (net.Conn, []byte, error) {
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	socket := connection
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if tlsConfig != nil {
		connection = tls.Client(rawsocket.WrapForTLS(connection), tlsConfig)
	}
	hello.Version = ProtocolVersion
	var reply handshakeReply
	err = connection.SetDeadline(time.Now().Add(timeout))
	if err == nil {
		err = writeJSON(connection, hello)
	}
	if err == nil {
		// The peer sends nothing more before the first ping, so the reader buffers nothing else.
		err = readJSON(bufio.NewReader(connection), MaxMessageSize, &reply)
	}
	if err == nil && reply.Error != "" {
		err = fmt.Errorf("%w: %s", ErrRefused, reply.Error)
	}
	if err == nil {
		err = connection.SetDeadline(time.Time{})
	}
	if err != nil {
		socket.Close()
		return nil, nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return connection, reply.Response, nil
}

func writeJSON(connection net.Conn, value any) error {
	payload, err := json.Marshal(value)
	if err == nil {
		_, err = connection.Write(encodeFrame(payload))
	}
	return err
}

func readJSON(reader *bufio.Reader, maxSize int, value any) error {
	return readFrame(reader, maxSize, func(payload []byte) error { return json.Unmarshal(payload, value) })
}
