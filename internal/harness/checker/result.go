package checker

import (
	"fmt"
	"time"
)

// The rules that a Violation can name.
const (
	P1 = "P1"
	P2 = "P2"
	P3 = "P3"
	P4 = "P4"
	P5 = "P5"
	P6 = "P6"
	P7 = "P7"
	// Atomicity is the promise of an atomic commit.
	Atomicity = "atomicity"
	// Rights is the promise of a token that names event types.
	Rights = "rights"
	// Topics stands for T1 to T3 of spec/topics.md, and for the storage of topics.
	Topics = "topics"
	// ConflictRule is the workload's rule for conditional events.
	ConflictRule = "conflict_rule"
	// Completeness means that the run or its record is incomplete, so that the
	// other rules could not be checked in full.
	Completeness = "completeness"
)

// Rule is a promise, or another condition of a passing run.
type Rule struct{ Name, Summary string }

// Rules lists all rules in the order of a report.
var Rules = []Rule{
	{P1, "An acknowledged event is on a majority of replicas and keeps its sequence number."},
	{P2, "Every device and replica holds a prefix of one sequence."},
	{P3, "A retried event is applied at most once."},
	{P4, "A stream never skips or repeats, and rolls back before it shows replacements."},
	{P5, "No acknowledged event is lost during faults or overload."},
	{P6, "An event commits only if its author replayed it on every earlier event in its scope."},
	{P7, "Every pending event gets exactly one outcome, in commit order."},
	{Atomicity, "The events of an atomic commit have one outcome, and consecutive sequence numbers if they are confirmed."},
	{Rights, "Nodes refuse the events whose type the token lacks, and no others."},
	{Topics, "A device with a subscription has exactly the events that it selects, in log order."},
	{ConflictRule, "A conditional event commits only at its expected revision, and is dropped or rewritten only after a conflict."},
	{Completeness, "The run drained and its record is complete."},
}

// maxViolationCount bounds the violations that a Result lists for each rule.
const maxViolationCount = 20

// Violation is one breach of a rule.
type Violation struct {
	Rule    string `json:"rule"`
	StoreID string `json:"store,omitempty"`
	// Actor names the device, reader or replica that observed the breach.
	Actor string `json:"actor,omitempty"`
	// Events lists the events involved, as "client_id/event_id".
	Events  []string `json:"events,omitempty"`
	Seq     uint64   `json:"seq,omitempty"`
	TimeS   float64  `json:"time_s"`
	Message string   `json:"message"`
	// Context is the final log around Seq.
	Context []ContextEvent `json:"context,omitempty"`
}

// ContextEvent is one event of the final log near a violation.
type ContextEvent struct {
	Seq         uint64  `json:"seq"`
	Event       string  `json:"event"`
	Scope       string  `json:"scope"`
	CommitTimeS float64 `json:"commit_time_s"`
}

func (v Violation) String() string {
	at := time.Duration(v.TimeS * float64(time.Second)).Round(time.Millisecond)
	return fmt.Sprintf("%s: store %q, %s, at %v, seq %d, events %v: %s", v.Rule, v.StoreID, v.Actor, at, v.Seq, v.Events, v.Message)
}

// Verdict counts the checks of one rule.
type Verdict struct {
	CheckCount     int64 `json:"check_count"`
	ViolationCount int64 `json:"violation_count"`
}

// Result is the judgement of a history. The zero value is an empty, passing result.
type Result struct {
	// Violations lists the first violations of each rule.
	Violations []Violation `json:"violations"`
	// Verdicts has an entry for each rule that was checked.
	Verdicts map[string]*Verdict `json:"promises"`
}

// IsOK reports whether every rule held.
func (r *Result) IsOK() bool { return len(r.Violations) == 0 }

func (r *Result) getVerdict(rule string) *Verdict {
	if r.Verdicts == nil {
		r.Verdicts = map[string]*Verdict{}
	}
	if r.Verdicts[rule] == nil {
		r.Verdicts[rule] = new(Verdict)
	}
	return r.Verdicts[rule]
}

// AddViolation counts violation, and lists it if it is among the first of its rule.
func (r *Result) AddViolation(violation Violation) {
	verdict := r.getVerdict(violation.Rule)
	if verdict.ViolationCount++; verdict.ViolationCount <= maxViolationCount {
		r.Violations = append(r.Violations, violation)
	}
}

// Merge adds the result for other stores to r.
func (r *Result) Merge(other *Result) {
	listedCounts := map[string]int64{}
	for _, violation := range other.Violations {
		r.AddViolation(violation)
		listedCounts[violation.Rule]++
	}
	for rule, verdict := range other.Verdicts {
		total := r.getVerdict(rule)
		total.CheckCount += verdict.CheckCount
		total.ViolationCount += verdict.ViolationCount - listedCounts[rule]
	}
}
