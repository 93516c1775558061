package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wistera/lineal/client"
)

// commitsPerTopicChange is the mean number of commits between two calls of SetTopics.
const commitsPerTopicChange = 12

var (
	// crewTopics has the topics of events. The token of profileLimited permits limitedNames.
	crewTopics   = []string{"crew/0", "crew/1", "crew/2/a", "crew/2/b"}
	limitedNames = slices.Concat(conflictKeys[:2], crewTopics[:2])
)

// deriveTopics lets the checker know the topics of an event without trusting the log for them.
func deriveTopics(event eventSummary) []string {
	index := int(event.DataDigest[len(event.DataDigest)-3]) % (2 * len(crewTopics))
	if event.Scope == wholeStore || index >= len(crewTopics) {
		return nil
	}
	return crewTopics[index : index+1]
}

// isSelected is the audit's own implementation of selection. A nil topics is the whole store.
func isSelected(topics *client.Topics, clientID string, event eventSummary) bool {
	if topics == nil || event.Scope == wholeStore || event.ClientID == clientID {
		return true
	}
	return slices.ContainsFunc(slices.Concat(strings.Split(event.Scope, ","), deriveTopics(event)), func(name string) bool {
		return slices.Contains(topics.Names, name) || slices.ContainsFunc(topics.Prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
}

// generateEventWithTopics seldom uses the whole store, because every subscription selects such an event.
func generateEventWithTopics(random *rand.Rand, eventType string) client.Event {
	event := generateSmallEvent(random, eventType)
	for event.ConflictKeys == nil && random.IntN(4) > 0 {
		event = generateSmallEvent(random, eventType)
	}
	if event.Type == typeWidening {
		event.Type = typeStamped
	}
	event.Topics = deriveTopics(summarizeEvent(new(event.ToLogEvent())))
	return event
}

func (p deviceProfile) hasTopics() bool { return p == profileFiltered || p == profileLimited }

func (p deviceProfile) generateFilteredEvent(random *rand.Rand, eventType string) client.Event {
	isForbidden := func(name string) bool { return !slices.Contains(limitedNames, name) }
	for {
		event := generateEventWithTopics(random, eventType)
		if p != profileLimited || event.ConflictKeys != nil && !slices.ContainsFunc(slices.Concat(event.ConflictKeys, event.Topics), isForbidden) {
			return event
		}
	}
}

// drawTopics returns nil for the whole store.
func (p deviceProfile) drawTopics(random *rand.Rand) *client.Topics {
	topics, names := &client.Topics{}, limitedNames
	if p != profileLimited {
		if names = slices.Concat(conflictKeys, crewTopics); random.IntN(5) == 0 {
			return nil
		}
		topics.Prefixes = pickOne(random, [][]string{nil, nil, nil, {"crew/2/"}, {"job/"}, {"cr"}})
	}
	topics.Names = slices.DeleteFunc(slices.Clone(names), func(string) bool { return random.IntN(2) == 0 })
	return topics
}

func buildLimitedRights(storeID, clientID string) jwt.MapClaims {
	return jwt.MapClaims{"client_ids": []string{clientID}, "rules": []jwt.MapClaims{{"right": "topics", "store": storeID, "topics": limitedNames, "write_types": eventTypes}}}
}

// startTopicStore adds a store whose devices keep changing their topics.
func (r *run) startTopicStore(ctx context.Context) {
	h := r.addHistory("topics")
	writer := r.newWriter(h, "writer")
	writer.generateEvent = generateEventWithTopics
	r.startWriter(ctx, writer)
	for _, profile := range []deviceProfile{profileFiltered, profileLimited} {
		r.startDevice(ctx, h, string(profile), profile, r.getGoCommand)
	}
	r.startTypeScriptDevice(ctx, h, string(profileFiltered), profileFiltered)
	follower := r.newActor(h, &observer{Name: "sse topics", Topics: &client.Topics{Names: conflictKeys[:1], Prefixes: []string{"crew/2/"}}, IsComplete: true})
	r.readers.Go(func() {
		follower.followServerSentEvents(r.followContext, ctx, func() uint64 { return uint64(len(h.Log)) })
	})
	if r.isSecure {
		reader := r.newActor(h, &observer{Name: "limited-reader", HasChangingTopics: true})
		r.readers.Go(func() { reader.readWithLimitedToken(r.followContext) })
	}
}

func encodeTopics(topics *client.Topics) string {
	return url.Values{"topic": topics.Names, "topic_prefix": topics.Prefixes}.Encode()
}

// readWithLimitedToken requires a 403 for each read beyond the limit, and no other event or plain cursor in the rest.
func (a *actor) readWithLimitedToken(ctx context.Context) {
	header := http.Header{"Authorization": {"Bearer " + getCredentials().signToken(adminTokenLifetime, buildLimitedRights(a.storeID, a.Name))}}
	forbiddenPaths := []string{"events", "head", "blocks", "next-block", "events?topic=job/3", "events?topic_prefix=job/", "events?author=writer", "events?conflict_key=job/1"}
	for ; a.isActive(ctx); sleep(ctx, drawDuration(a.random, maxListDelay/10)) {
		path := pickOne(a.random, forbiddenPaths)
		if status, body, _ := sendRequestWithHeader(ctx, http.MethodGet, a.buildURL(path), header, nil); status != http.StatusForbidden && !isRetryableStatus(status) {
			a.addFailure("GET %s with a limited token: status=%d: %.200s", path, status, body)
		}
		topics := &client.Topics{Names: []string{pickOne(a.random, limitedNames)}}
		path = "events?direction=backward&limit=20&" + encodeTopics(topics)
		status, body, _ := sendRequestWithHeader(ctx, http.MethodGet, a.buildURL(path), header, nil)
		var result page
		if isRetryableStatus(status) {
			continue
		} else if status != http.StatusOK || json.Unmarshal(body, &result) != nil {
			a.addFailure("GET %s with a limited token: status=%d: %.200s", path, status, body)
		}
		for _, event := range result.Events {
			a.addRecord(record{Kind: kindSample, Event: event.summarize(), Topics: topics})
		}
		if status, _, _ := sendRequest(ctx, http.MethodGet, a.buildURL("events?limit=1&cursor="+result.Cursor), nil); status == http.StatusOK {
			a.addFailure("GET %s with a limited token returned the plain cursor %s", path, result.Cursor)
		}
	}
}

// writeFilteredView omits a view during which the topics have changed.
func (d *device) writeFilteredView() {
	view := record{Kind: kindView, Topics: d.store.Status().Topics}
	d.store.QueryConfirmed(func(current client.View, at client.Cursor) {
		view.Seq, view.Text = at.Seq, readDigests(current)[wholeStore]
	})
	if reflect.DeepEqual(view.Topics, d.store.Status().Topics) {
		d.writeRecord(view)
	}
}

// checkFilteredRecords replaces checkDeliveries for a client whose topics change.
func (c *checker) checkFilteredRecords(source *observer) {
	var viewSeq, deliveredSeq uint64
	for _, current := range source.Records {
		switch event := current.Event; current.Kind {
		case kindView:
			if current.Seq < viewSeq {
				c.report("T2", source, current, "the view went from seq=%d back to %d", viewSeq, current.Seq)
			}
			if viewSeq = current.Seq; viewSeq <= uint64(len(c.Log)) && current.Text != c.computeFilteredDigest(current.Topics, source.ClientID, viewSeq) {
				c.report("T2", source, current, "the view at seq=%d differs from the log's with the topics %+v", viewSeq, current.Topics)
			}
		case kindDelivery:
			if event.Seq <= deliveredSeq || event != c.getEvent(event.Seq) {
				c.report("T1", source, current, "got %+v after seq=%d, but the log has %+v", event, deliveredSeq, c.getEvent(event.Seq))
			}
			deliveredSeq = event.Seq
		case kindSample:
			if event != c.getEvent(event.Seq) || !isSelected(current.Topics, "", event) {
				c.report("T5", source, current, "got %+v for the topics %+v", event, current.Topics)
			}
		}
	}
}

func (c *checker) computeFilteredDigest(topics *client.Topics, clientID string, seq uint64) (digest string) {
	if topics == nil {
		return c.states[seq][wholeStore]
	}
	key := fmt.Sprint(*topics, clientID)
	digests := c.filteredDigests[key]
	if digests == nil {
		digests = []string{""}
	}
	for uint64(len(digests)) <= seq {
		digest = digests[len(digests)-1]
		if event := c.Log[len(digests)-1]; isSelected(topics, clientID, event) {
			digest = computeDigest(digest, event.identity(), event.Scope, event.Stamp, event.DataDigest)
		}
		digests = append(digests, digest)
	}
	c.filteredDigests[key] = digests
	return digests[seq]
}

// checkFilteredStream requires that the confirmed events since the last reset are those of the final view.
func (c *checker) checkFilteredStream(process *observer, seqs []uint64) {
	var finalView record
	for _, finalView = range (&history{Observers: []*observer{process}}).selectRecords(kindView) {
	}
	var expected []uint64
	for _, event := range c.Log {
		if isSelected(finalView.Topics, process.ClientID, event) {
			expected = append(expected, event.Seq)
		}
	}
	if !slices.Equal(seqs, expected) {
		c.report("T1", process, record{}, "the stream has %d events, which are not the %d with the topics %+v", len(seqs), len(expected), finalView.Topics)
	}
}
