package main

// Devices with bugs. Their messages are well formed but ignore the rules of chains, which must harm no other client.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coder/websocket"

	"github.com/wistera/lineal/client"
)

// faultyPrefix and one digit have the length of a random client ID.
const faultyPrefix = "faulty-0000"

func chooseFaultyID() string { return fmt.Sprint(faultyPrefix, rand.IntN(3)) }

// randomizeVersions gives group new versions that no replay has produced.
func randomizeVersions(group *pendingGroup, wholeShare float64) []encodedMessage {
	group.versions = nil
	isDropped := rand.IntN(4) == 0
	for _, version := range group.originals {
		if rand.IntN(3) == 0 {
			version.ConflictKeys = chooseItem(chooseKeys(wholeShare), []string{"k0", "k0"}, []string{})
		}
		if isDropped {
			version.Type, version.Data = "", nil
		}
		group.versions = append(group.versions, &version)
	}
	return group.encodeVersions(rand.IntN(2) == 0)
}

func (r *run) runFaultyDevice(ctx context.Context, store storeConfig) {
	for sleepRandomly(ctx, 0, 100) {
		r.runFaultyConnection(ctx, store, chooseFaultyID())
	}
}

func (r *run) runFaultyConnection(ctx context.Context, store storeConfig, clientID string) {
	ctx, cancel := context.WithTimeout(ctx, chooseItem(200*time.Millisecond, 3*time.Second))
	defer cancel()
	socket, _, err := websocket.Dial(ctx, chooseItem(r.listMembers()...).url+"/v1/sync", &websocket.DialOptions{Subprotocols: []string{"lineal.v1"}})
	if err != nil {
		return
	}
	defer socket.CloseNow()
	socket.SetReadLimit(64 << 20)
	offers := make(chan decodedMessage, 1000)
	go func() {
		defer cancel()
		for _, envelope, err := socket.Read(ctx); err == nil; _, envelope, err = socket.Read(ctx) {
			for _, message := range decodeMessage(envelope).lists[1] {
				if offer := decodeMessage(message).getBytes(offerField); len(offer) > 0 && len(offers) < cap(offers) {
					offers <- decodeMessage(offer)
				}
			}
		}
	}()
	c := &protocolConnection{socket: socket, chain: 1}
	c.sendMessage(helloField, encodedMessage{}.addBytes(1, []byte(store.id)).addBytes(2, []byte(clientID)).addBytes(5, []byte(r.adminToken)).addFlag(21, true))
	var groups []*pendingGroup
	var baseSeq uint64
	for sleepRandomly(ctx, 0, chooseItem(0, store.intervalMs)) {
		if len(offers) > 0 && rand.IntN(4) > 0 {
			offer := (<-offers).numbers
			baseSeq = max(baseSeq, offer[5])
			replay := encodedMessage{}.addNumber(1, offer[1]).addNumber(2, offer[2]).addNumber(3, offer[3]).addNumber(4, baseSeq).addNumber(5, offer[6]).addFlag(7, rand.IntN(3) == 0)
			for _, group := range groups {
				if group.chainIndex >= offer[4] && rand.IntN(4) == 0 {
					for _, version := range randomizeVersions(group, store.wholeShare) {
						replay = replay.addBytes(6, version)
					}
				}
			}
			c.sendMessage(replayField, replay)
			continue
		}
		if rand.IntN(5) == 0 {
			c.chain, c.nextIndex, groups = c.chain+1, 0, nil
		}
		push := encodedMessage{}.addNumber(1, c.chain).addNumber(2, chooseItem(baseSeq, baseSeq, rand.Uint64N(baseSeq+3))).addFlag(4, rand.IntN(4) == 0).addFlag(5, rand.IntN(3) == 0)
		for range rand.IntN(3) {
			group := &pendingGroup{chainIndex: c.nextIndex, randomClientID: chooseItem("", chooseFaultyID())}
			for range chooseItem(1, 1, 3) {
				// All faulty devices draw from the same few IDs.
				id := fmt.Sprint(faultyPrefix, "0.", getTime()/5+rand.Int64N(chooseItem[int64](3, 200)))
				group.originals = append(group.originals, client.LogEvent{ClientID: clientID, ID: id, Type: "a", ConflictKeys: chooseKeys(store.wholeShare),
					Data: encodePayload(Payload{Operation: "plain", Token: clientID + ":" + id}, 0)})
			}
			for _, version := range randomizeVersions(group, store.wholeShare) {
				push, c.nextIndex = push.addBytes(3, version), c.nextIndex+1
			}
			groups = append(groups, group)
		}
		c.sendMessage(pushField, push)
	}
}
