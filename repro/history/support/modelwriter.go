package main

// The only writer of some long logs. It knows every correct answer, and reaches the indexes and blocks on disk.

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/client"
)

const maxModelEventCount = 150_000

type storeModel struct {
	*run
	id         string
	events     []client.LogEvent
	hashes     []uint64          // The prefix hash of each seq, from 0.
	lastWrites map[string]uint64 // By conflict key; "" is the whole store.
	idCount    uint64
	// sealedStarts maps the end seq of each sealed block to its start seq.
	sealedStarts map[uint64]uint64
}

func (r *run) runModelWriter(ctx context.Context, name string) {
	var models []*storeModel
	for index := range 6 {
		id := fmt.Sprint("model/", name, "/", index)
		models = append(models, &storeModel{run: r, id: id, hashes: []uint64{advanceHash(0, []byte(id))}, lastWrites: map[string]uint64{}, sealedStarts: map[uint64]uint64{}})
	}
	for sleepRandomly(ctx, 0, 20) {
		// The later stores are idle for long enough to leave the nodes' memory.
		m := models[min(int(rand.ExpFloat64()*0.7), len(models)-1)]
		if len(m.events) == 0 || len(m.events) < maxModelEventCount && rand.IntN(2) == 0 {
			m.appendEvents(ctx)
		} else {
			chooseItem(m.checkDuplicates, m.checkConflict, m.checkBlocks, m.checkNextBlock, m.checkSealedBlock)(ctx)
		}
	}
	fmt.Println("model writer", name, "has", len(models[0].events), "events in its first store")
}

func (m *storeModel) getHeadSeq() uint64 { return uint64(len(m.events)) }

func (m *storeModel) checkAnswer(isCorrect bool, promise, format string, arguments ...any) {
	if m.http.writeEntry(Entry{Kind: "probe", Source: promise}); !isCorrect {
		m.http.writeViolation(promise, "%s at seq %d: %.400s", m.id, m.getHeadSeq(), fmt.Sprintf(format, arguments...))
	}
}

func (m *storeModel) createEvents(count int) (events []client.LogEvent) {
	clientID, idStyle := chooseItem("a", "b", "twelve-bytes", fmt.Sprint("c", rand.IntN(5000))), rand.IntN(7)
	paddingSize := min(chooseItem(1, 1, 30, 30, 200, 200, 600_000), 600_000/count)
	for range count {
		m.idCount++
		id := []string{fmt.Sprint("abcdefghijkl.", m.idCount), fmt.Sprint("down.", 9_999_999_999_999_999_999-m.idCount), fmt.Sprint("shuffled.", m.idCount*7919%1_000_003),
			fmt.Sprint("prefix", m.idCount, ".0"), fmt.Sprint("padded.0", m.idCount), fmt.Sprintf("%x", rand.Uint64()), fmt.Sprint(".", m.idCount)}[idStyle]
		keys := []string{fmt.Sprint("k", rand.IntN(chooseItem(50, 1_000_000, 1_000_000)))}
		if rand.IntN(100_000) == 0 {
			keys = nil
		}
		events = append(events, client.LogEvent{ClientID: clientID, ID: id, Type: "a", ConflictKeys: keys, Data: fmt.Appendf(nil, `"%x%s"`, rand.Uint64(), strings.Repeat("x", rand.IntN(paddingSize)))})
	}
	return events
}

func (m *storeModel) addEvents(events []client.LogEvent) {
	for _, event := range events {
		m.events, m.hashes = append(m.events, event), append(m.hashes, advanceHash(m.hashes[len(m.events)], encodeRecords(event)))
		if event.ConflictKeys == nil {
			m.lastWrites[""] = m.getHeadSeq()
		}
		for _, key := range event.ConflictKeys {
			m.lastWrites[key] = m.getHeadSeq()
		}
	}
}

// postUntilAnswered returns status 0 only after the end of ctx.
func (m *storeModel) postUntilAnswered(ctx context.Context, path string, body []byte) response {
	for ctx.Err() == nil {
		result := m.sendRequest(chooseItem(10*time.Millisecond, time.Second, 3*time.Second, 3*time.Second), m.adminToken, chooseItem(m.listMembers()...).url+getStorePath(m.id)+path, body)
		if result.Status != 0 && result.Status != 429 && result.Status != 503 {
			return result
		}
		sleepRandomly(ctx, 0, 50)
	}
	return response{}
}

func (m *storeModel) appendEvents(ctx context.Context) {
	events := m.createEvents(chooseItem(1, 3, 100, 1024, 1024))
	if rand.IntN(4) > 0 {
		m.pushNewEvents(ctx, events, m.getHeadSeq())
		return
	}
	// An import may repeat events that the store has.
	startSeq := m.getHeadSeq() - rand.Uint64N(min(m.getHeadSeq(), chooseItem[uint64](0, 2))+1)
	m.addEvents(events)
	var body []byte
	for startSeq < m.getHeadSeq() {
		endSeq := min(m.getHeadSeq(), startSeq+1+rand.Uint64N(700))
		block := m.encodeBlock(startSeq, endSeq, rand.IntN(2) == 0)
		body, startSeq = append(binary.AppendUvarint(body, uint64(len(block))), block...), endSeq
	}
	if result := m.postUntilAnswered(ctx, "/import", body); result.Status != 0 {
		m.checkAnswer(result.Status == 200 && result.HeadSeq == m.getHeadSeq(), "O10 import retry", "got %+v", result)
	}
}

func (m *storeModel) pushNewEvents(ctx context.Context, events []client.LogEvent, baseSeq uint64) {
	result := m.postUntilAnswered(ctx, "/events", encodePush(events, fmt.Sprint(`"base_seq":`, baseSeq), ""))
	if result.Status == 200 {
		m.addEvents(events)
	}
	if result.Status != 0 {
		m.checkAnswer(len(result.Results) == len(events) && result.Results[len(events)-1].Seq == m.getHeadSeq(), "G9 push without a conflict", "base_seq=%d: got %+v %+v", baseSeq, result.Error, result.Results)
	}
}

func (m *storeModel) checkDuplicates(ctx context.Context) {
	var events []client.LogEvent
	for attempt, size := chooseItem(1, 20, 300), 0; attempt > 0 && size < 1<<20; attempt-- {
		seq := 1 + rand.Uint64N(m.getHeadSeq())
		event := m.events[seq-1]
		if event.Seq = seq; !slices.ContainsFunc(events, func(other client.LogEvent) bool { return other.Seq == seq || other.ClientID != event.ClientID }) {
			events, size = append(events, event), size+len(event.Data)
		}
	}
	if result := m.postUntilAnswered(ctx, "/events", encodePush(events, `"base_seq":0`, "")); result.Status != 0 {
		isCorrect := slices.EqualFunc(events, result.Results, func(event client.LogEvent, actual EventSummary) bool {
			return actual.IsDuplicate && actual.Seq == event.Seq
		})
		m.checkAnswer(isCorrect, "S3 retry of old events", "first seq %d: got %+v %+v", events[0].Seq, result.Error, result.Results)
	}
}

func (m *storeModel) checkConflict(ctx context.Context) {
	events, key := m.createEvents(1), "unused"
	if keys := chooseItem(m.events...).ConflictKeys; keys != nil {
		key = keys[0]
	}
	events[0].ConflictKeys = []string{key}
	conflictSeq := max(m.lastWrites[key], m.lastWrites[""])
	if rand.IntN(2) == 0 {
		m.pushNewEvents(ctx, events, conflictSeq)
		return
	}
	baseSeq := chooseItem(conflictSeq-1, rand.Uint64N(conflictSeq))
	if result := m.postUntilAnswered(ctx, "/events", encodePush(events, fmt.Sprint(`"base_seq":`, baseSeq), "")); result.Status != 0 {
		m.checkAnswer(result.Error.Code == "server_ahead" && result.Error.HeadSeq == m.getHeadSeq(), "G7 old conflict", "base_seq=%d, conflict at seq %d: got %+v", baseSeq, conflictSeq, result)
	}
}

func (m *storeModel) checkBlockContent(block decodedBlock) {
	isCorrect := block.startSeq < block.endSeq && block.endSeq <= m.getHeadSeq() && block.endHash == m.hashes[block.endSeq] && bytes.Equal(block.records, encodeRecords(m.events[block.startSeq:block.endSeq]...))
	m.checkAnswer(isCorrect, "S13 block content", "block from seq %d to %d differs", block.startSeq, block.endSeq)
}

func (m *storeModel) checkBlocks(ctx context.Context) {
	afterSeq := m.getHeadSeq() - 1 - rand.Uint64N(min(m.getHeadSeq(), chooseItem[uint64](2000, maxModelEventCount)))
	untilSeq := min(m.getHeadSeq(), afterSeq+1+rand.Uint64N(3000))
	blocks, _ := m.fetchBlocks(ctx, fmt.Sprintf("/blocks?cursor=%s&until_seq=%d", m.encodeCursor(afterSeq), untilSeq))
	for index, block := range blocks {
		m.checkBlockContent(block)
		isCorrect := block.startSeq <= afterSeq && afterSeq < block.endSeq && (index < len(blocks)-1 || block.endSeq >= untilSeq)
		m.checkAnswer(isCorrect, "S13 block range", "block %d from seq %d to %d follows seq %d, until_seq=%d", index, block.startSeq, block.endSeq, afterSeq, untilSeq)
		m.checkAnswer(index == 0 || block.startSeq == afterSeq, "B4 consecutive blocks", "block %d from seq %d to %d follows seq %d", index, block.startSeq, block.endSeq, afterSeq)
		afterSeq = block.endSeq
	}
}

func (m *storeModel) checkNextBlock(ctx context.Context) {
	afterSeq := rand.Uint64N(m.getHeadSeq())
	blocks, isSealed := m.fetchBlocks(ctx, "/next-block?cursor="+m.encodeCursor(afterSeq))
	for _, block := range blocks {
		m.checkBlockContent(block)
		m.checkAnswer(block.startSeq <= afterSeq && afterSeq < block.endSeq, "S13 next block", "block from seq %d to %d follows seq %d", block.startSeq, block.endSeq, afterSeq)
		if _, isKnown := m.sealedStarts[block.endSeq]; isSealed && !isKnown {
			m.sealedStarts[block.endSeq] = block.startSeq
		}
	}
}

func (m *storeModel) checkSealedBlock(ctx context.Context) {
	for endSeq, startSeq := range m.sealedStarts {
		blocks, _ := m.fetchBlocks(ctx, "/blocks/"+m.encodeCursor(endSeq))
		for _, block := range blocks {
			m.checkBlockContent(block)
			m.checkAnswer(block.startSeq == startSeq && block.endSeq == endSeq, "S13 immutable block", "block from seq %d to %d, expected %d to %d", block.startSeq, block.endSeq, startSeq, endSeq)
		}
		return
	}
}
