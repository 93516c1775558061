package main

import (
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/wistera/lineal/internal/core/placement"
)

// byteSize is a flag value such as 512MiB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	// The parser would drop it, and read 1,5GiB as 15 GiB.
	if strings.Contains(string(text), ",") {
		return fmt.Errorf("%q has a comma; write a size without separators and with a decimal point, such as 1.5GiB", text)
	}
	size, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB or 2GiB", text)
	}
	*s = byteSize(size)
	return nil
}

func (s byteSize) String() string { return humanize.IBytes(uint64(s)) }

// peerList is a flag value of the form ID=HOST:PORT[@DOMAIN], separated by commas or spaces.
type peerList []placement.Node

func (l *peerList) UnmarshalText(text []byte) error {
	for _, item := range strings.Fields(strings.ReplaceAll(string(text), ",", " ")) {
		idText, rest, _ := strings.Cut(item, "=")
		address, domain, _ := strings.Cut(rest, "@")
		id, idErr := strconv.ParseUint(idText, 10, 32)
		_, _, addressErr := net.SplitHostPort(address)
		switch {
		case idErr != nil || id == 0 || addressErr != nil:
			return fmt.Errorf("%q is not of the form ID=HOST:PORT or ID=HOST:PORT@DOMAIN, with an ID from 1", item)
		case l.findNode(id).ID != 0:
			return fmt.Errorf("node %d is listed twice", id)
		}
		*l = append(*l, placement.Node{ID: id, PeerAddress: address, FailureDomain: domain})
	}
	return nil
}

// findNode returns a zero Node for one that is not listed.
func (l peerList) findNode(nodeID uint64) placement.Node {
	for _, listed := range l {
		if listed.ID == nodeID {
			return listed
		}
	}
	return placement.Node{}
}
