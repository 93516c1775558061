package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTopicRuleCannotBeCombinedWithAnUnlimitedOne(t *testing.T) {
	limit := TopicLimit{TopicNames: []string{"job/1"}}
	limited := Rule{Right: Topics, StorePrefix: new("depot-"), TopicLimit: limit}
	for _, other := range []Rule{{Right: Read, Store: "depot-1"}, {Right: Write, StorePrefix: new("")}, {Right: Read, StorePrefix: new("depot-1")}} {
		require.ErrorContains(t, (&Permissions{Rules: []Rule{limited, other}}).validate(), "rule 1 permits all")
	}
	require.NoError(t, (&Permissions{Rules: []Rule{limited, {Right: Write, Store: "crew"}, {Right: Topics, Store: "depot-1"}}}).validate())
	require.ErrorContains(t, (&Permissions{Rules: []Rule{{Right: Read, Store: "a", TopicLimit: limit}}}).validate(), "permits all topics")
	require.ErrorContains(t, (&Permissions{Rules: []Rule{{Right: Topics, Store: "a", CanPublish: true}}}).validate(), "publish_snapshots")
	require.ErrorContains(t, (&Permissions{Rules: []Rule{limited}, ClientIDPrefixes: []string{""}}).validate(), "every client's events")
}

func TestOnlyRulesThatWriteGiveWritableTopics(t *testing.T) {
	grant := Grant{Permissions: Permissions{Rules: []Rule{
		{Right: Topics, Store: "a", TopicLimit: TopicLimit{TopicNames: []string{"news"}}},
		{Right: Topics, Store: "a", TopicLimit: TopicLimit{TopicNames: []string{"job/1"}}, EventTypes: EventTypes{Names: []string{"noted"}}},
	}}}
	require.Equal(t, []string{"news", "job/1"}, grant.FindTopicLimit(Topics, "a").TopicNames)
	require.Equal(t, []string{"job/1"}, grant.FindTopicLimit(Write, "a").TopicNames)
	require.Equal(t, []string{"noted"}, grant.FindWritableTypes("a").Names)
	require.ErrorIs(t, grant.CheckStore(Read, "a"), ErrForbidden)
}
