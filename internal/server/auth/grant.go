package auth

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

var (
	// ErrUnauthenticated marks a token that is missing, expired or not verifiable.
	ErrUnauthenticated = errors.New("unauthenticated")
	// ErrNoKeys says nothing about a token: another node may be able to verify it.
	ErrNoKeys = errors.New("no key of this node verifies the token, but its copy of the JWKS may be outdated")
	// ErrForbidden marks an operation that a valid token does not permit.
	ErrForbidden = errors.New("forbidden")
)

// Right is a level of access to a store. Each level includes the lower ones.
type Right string

const (
	// Topics permits subscriptions within the rule's TopicLimit. It is a right of its own, so that
	// an endpoint or a node that knows no topics refuses it.
	Topics Right = "topics"
	// Read permits reading the log and the rebase queue.
	Read Right = "read"
	// Write permits pushing as the token's client IDs.
	Write Right = "write"
	// Admin permits pushing as any client, importing and deleting.
	Admin Right = "admin"
)

// getLevel returns -1 for an unknown right.
func (r Right) getLevel() int { return slices.Index([]Right{Topics, Read, Write, Admin}, r) }

// Rule gives a right on one store or on all stores with a prefix. A prefix has its
// own field, so that no character of a store ID has a special meaning.
type Rule struct {
	Right Right  `json:"right"`
	Store string `json:"store,omitempty"`
	// StorePrefix, if it points to the empty string, matches every store.
	StorePrefix *string `json:"store_prefix,omitempty"`
	EventTypes
	TopicLimit
	// CanPublish permits publishing snapshots of the view, which devices trust.
	CanPublish bool `json:"publish_snapshots,omitempty"`
}

func (r Rule) includesRight(right Right) bool {
	return r.Right.getLevel() >= right.getLevel() || right == Write && !r.isEmpty()
}

func (r Rule) matchesStore(storeID string) bool {
	if r.StorePrefix != nil {
		return strings.HasPrefix(storeID, *r.StorePrefix)
	}
	return storeID == r.Store
}

// Permissions is the "lineal" claim of a token.
type Permissions struct {
	Rules []Rule `json:"rules"`
	// ClientIDs and ClientIDPrefixes list the clients that the bearer may write as.
	ClientIDs        []string `json:"client_ids,omitempty"`
	ClientIDPrefixes []string `json:"client_id_prefixes,omitempty"`
	CanReadMetrics   bool     `json:"read_metrics,omitempty"`
}

// AllPermissions returns the permissions of a cluster administrator.
func AllPermissions() Permissions {
	return Permissions{Rules: []Rule{{Right: Admin, StorePrefix: new("")}}}
}

func (p *Permissions) validate() error {
	if len(p.Rules) == 0 && !p.CanReadMetrics {
		return errors.New(`claim "lineal" has no rules`)
	}
	for index, rule := range p.Rules {
		if rule.Right.getLevel() < 0 {
			return fmt.Errorf("rule %d has right %.32q, expected topics, read, write or admin", index, rule.Right)
		}
		if rule.Right.getLevel() > Read.getLevel() && (rule.Names != nil || rule.Prefixes != nil) {
			return fmt.Errorf(`rule %d lists event types, but its right %q permits all types; use "read"`, index, rule.Right)
		}
		if (rule.Store == "") == (rule.StorePrefix == nil) {
			return fmt.Errorf("rule %d must have exactly one of store and store_prefix", index)
		}
	}
	return p.validateTopics()
}

// Grant is the immutable content of a verified token.
type Grant struct {
	Permissions
	Subject string
	// ExpiresAt is zero if authentication is disabled.
	ExpiresAt time.Time
	// Claims is the token's JSON object of all claims, or nil. Mint takes only the further ones.
	Claims []byte
	// Key has verified the token. Its withdrawal ends the grant like an expiry.
	Key       *KeyStatus
	issuedAt  time.Time
	shareName string
}

// GetShareName returns the name under which a node limits the memory of a token across stores. It is
// the same for tokens with the same subject and permissions, is no store ID, and is empty for an administrator.
func (g *Grant) GetShareName() string { return g.shareName }

func newGrant(permissions Permissions, subject string, expiresAt time.Time) *Grant {
	grant := &Grant{Permissions: permissions, Subject: subject, ExpiresAt: expiresAt}
	if !grant.hasRight(Admin, "") {
		identity, _ := json.Marshal([]any{subject, permissions}) // Its fields cannot fail.
		hash := sha256.Sum256(identity)
		grant.shareName = "\x00" + string(hash[:15])
	}
	return grant
}

// CheckStore returns an ErrForbidden unless g includes right on storeID.
func (g *Grant) CheckStore(right Right, storeID string) error {
	if !g.hasRight(right, storeID) {
		if right == Topics {
			right = Read // Most tokens have no topics, and need this one.
		}
		return fmt.Errorf("token has no %s right on store %q: %w", right, storeID, ErrForbidden)
	}
	return nil
}

// CheckWrite returns an ErrForbidden unless g may push to storeID as clientID.
// FindWritableTypes may restrict the events.
func (g *Grant) CheckWrite(storeID, clientID string) error {
	if err := g.CheckStore(Write, storeID); err != nil {
		return err
	}
	if matchesName(clientID, g.ClientIDs, g.ClientIDPrefixes) || g.hasRight(Admin, storeID) {
		return nil
	}
	return fmt.Errorf("token is not bound to client_id %q: %w", clientID, ErrForbidden)
}

// FindCoveringPrefix returns the store_prefix of a rule by which g may read every store whose ID has prefix, or an ErrForbidden.
func (g *Grant) FindCoveringPrefix(prefix string) (string, error) {
	for _, rule := range g.Rules {
		if rule.StorePrefix != nil && rule.matchesStore(prefix) && rule.includesRight(Read) {
			return *rule.StorePrefix, nil
		}
	}
	return "", fmt.Errorf("token has no rule whose store_prefix covers %.256q: %w", prefix, ErrForbidden)
}

// FindTenant returns the store_prefix by which g covers storeID, or "". Under overload, tenants get equal shares.
func (g *Grant) FindTenant(storeID string) string {
	for _, rule := range g.Rules {
		if rule.StorePrefix != nil && rule.matchesStore(storeID) {
			return *rule.StorePrefix
		}
	}
	return ""
}

// CheckPublish returns an ErrForbidden unless g may publish snapshots of storeID.
func (g *Grant) CheckPublish(storeID string) error {
	if g.hasRight(Admin, storeID) || slices.ContainsFunc(g.Rules, func(rule Rule) bool { return rule.CanPublish && rule.matchesStore(storeID) }) {
		return nil
	}
	return fmt.Errorf("token may not publish snapshots of store %q: %w", storeID, ErrForbidden)
}

// CheckClusterAdmin returns an ErrForbidden unless g has the admin right on every store.
func (g *Grant) CheckClusterAdmin() error {
	// Only the empty prefix matches the empty store ID.
	if !g.hasRight(Admin, "") {
		return fmt.Errorf("token has no admin right on all stores: %w", ErrForbidden)
	}
	return nil
}

// CheckMetrics returns an ErrForbidden unless g may read a node's metrics.
func (g *Grant) CheckMetrics() error {
	if !g.CanReadMetrics && !g.hasRight(Admin, "") {
		return fmt.Errorf("token has neither read_metrics nor the admin right on all stores: %w", ErrForbidden)
	}
	return nil
}

func (g *Grant) hasRight(right Right, storeID string) bool {
	return slices.ContainsFunc(g.Rules, func(rule Rule) bool {
		return rule.includesRight(right) && rule.matchesStore(storeID)
	})
}
